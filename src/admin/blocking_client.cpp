#include "admin/blocking_client.h"

#include <tuple>

namespace epochfs::admin {

Result<std::unique_ptr<BlockingClient>> BlockingClient::create(net::ThreadedRuntime& runtime,
                                                               client::ClientOptions options) {
  std::unique_ptr<BlockingClient> client(new BlockingClient(runtime));
  const auto report_session = [self = client.get()](Result<void> result) {
    if (!self->first_session_result_) {
      self->first_session_result_ = std::move(result);
      self->first_session_completion_.release();
    }
  };
  Result<std::unique_ptr<client::Client>> library;
  runtime.run_serialized([&] {
    library = client::make_client(
        runtime, std::move(options),
        {.on_session_opened = [=](SessionId) { report_session({}); },
         .on_session_refused =
             [=](const Error& error) {
               report_session(
                   make_error(error.code, "the servers refused a session: {}", error.message));
             }});
  });
  ASSIGN_OR_RETURN(client->client_, std::move(library));
  return client;
}

BlockingClient::~BlockingClient() {
  runtime_.run_serialized([this] { client_.reset(); });
}

Result<void> BlockingClient::wait_for_session(Duration timeout) {
  std::ignore = first_session_completion_.try_acquire_for(timeout);
  Result<void> result;
  runtime_.run_serialized([&] {
    result = first_session_result_.value_or(make_error(std::errc::timed_out,
                                                       "the servers opened no session: {}",
                                                       client_->get_status().connection_error));
  });
  return result;
}

Result<void> BlockingClient::flush_mutations() {
  return run_attempt([](client::Operation& operation) { return operation.flush_mutations(); });
}

client::ClientStatus BlockingClient::get_status() {
  client::ClientStatus status;
  runtime_.run_serialized([&] { status = client_->get_status(); });
  return status;
}

Duration BlockingClient::get_remaining_lease_duration() {
  Duration duration{};
  runtime_.run_serialized([&] { duration = client_->get_remaining_lease_duration(); });
  return duration;
}

Result<void> BlockingClient::check_handle_locks(uint64_t file_handle) {
  Result<void> result;
  runtime_.run_serialized([&] { result = client_->check_handle_locks(file_handle); });
  return result;
}

template <typename Value, typename Start>
Result<Value> BlockingClient::wait_for_callback(const Start& start) {
  Result<Value> result;
  runtime_.run_serialized([&] {
    start([&](Result<Value> outcome) {
      result = std::move(outcome);
      completion_.release();
    });
  });
  completion_.acquire();
  return result;
}

Result<proto::ClusterStatusReply> BlockingClient::get_cluster_status() {
  return wait_for_callback<proto::ClusterStatusReply>(
      [&](auto on_done) { client_->get_cluster_status(on_done); });
}

Result<client::CheckReport> BlockingClient::check_file_system() {
  RETURN_IF_ERROR(
      run_attempt([](client::Operation& operation) { return operation.get_access(kRootInodeId); }));
  return wait_for_callback<client::CheckReport>(
      [&](auto on_done) { client_->check_file_system(on_done); });
}

Result<void> BlockingClient::shut_down() {
  return wait_for_callback<void>([&](auto on_done) { client_->shut_down(on_done); });
}

}  // namespace epochfs::admin
