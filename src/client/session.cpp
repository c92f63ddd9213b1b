#include "client/session.h"

#include <utility>

#include "model/cluster_map.h"

namespace epochfs::client {

Session::Session(const SessionEnvironment& environment, OpenedSession opened)
    : credential(std::move(opened.credential)),
      link(std::move(opened.link)),
      context{environment.runtime,
              environment.options,
              environment.counters,
              environment.clock,
              *link,
              opened.session_id,
              environment.retry_operations,
              std::move(opened.epoch_key)},
      lease(context, opened.lease_duration, opened.request_time, environment.on_inactive,
            environment.retry_all_operations),
      office_cache(context.runtime, link->get_revocations(),
                   {.max_queued_bytes = context.get_data_limit_bytes() / 4}),
      blocks(environment.disk_cache, rights, environment.counters.prefetch),
      cache(blocks, environment.counters.prefetch, context.get_metadata_limit_bytes()),
      pipeline(context, lease, cache, blocks, office_cache, opened.edge_addresses,
               environment.on_epoch_rejected),
      requester(context,
                [this](Sequence sequence) {
                  pipeline.request_flush(sequence);
                  return pipeline.get_committed_sequence();
                }),
      pending_mutations(context, pipeline, requester, environment.upper_cache),
      acquirer(context, requester, pipeline, cache, environment.disk_cache, office_cache,
               environment.paths),
      allocator(context, acquirer, cache),
      relinquisher(context, requester, pipeline, pending_mutations, cache, acquirer, allocator,
                   environment.references),
      activity(context, cache),
      recalls({context, requester, pipeline, pending_mutations, cache, acquirer, relinquisher,
               activity, environment.upper_cache, environment.should_defer_recall,
               environment.retry_all_operations, rights.is_restricted()}),
      grants(requester, pipeline, allocator),
      space_recalls({context, requester, pipeline, cache, grants, environment.upper_cache,
                     environment.retry_all_operations}),
      block_reader(context, requester, office_cache),
      publisher(context, requester, blocks, office_cache),
      fetcher(context, block_reader, cache, blocks, environment.disk_cache),
      read_ahead(context, pipeline, cache, fetcher, acquirer.get_prefetcher().get_listing_times()),
      memory(context, pipeline, cache, blocks, acquirer),
      usage(context),
      locks(context, requester, acquirer, cache, environment.references,
            environment.run_after_pending_unlocks),
      deadlocks(context, requester, locks, environment.is_process_waiting),
      sharing(context, cache, [this] { sweeper.schedule_step(); }),
      sweeper(context, pipeline, cache, sharing, acquirer, relinquisher, environment.upper_cache),
      unused_leases(context, pipeline, cache, acquirer, allocator, relinquisher, activity,
                    environment.is_object_needed),
      references(environment.references),
      paths(environment.paths) {
  context.find_oldest_recall = [this] { return recalls.find_oldest_recall(); };
  context.find_recoverable_sequence = [this] {
    return is_closing || supplier.has_unreadable_epoch()
               ? std::nullopt
               : std::optional(pipeline.get_last_returned_sequence());
  };
  link->set_handlers({
      .on_notification =
          [this,
           upper_cache = environment.upper_cache](const proto::ShardNotification& notification) {
            if (notification.session_id() != context.session_id) {
              return;
            }
            if (notification.has_recall()) {
              sharing.record_recall(notification.recall());
              recalls.receive_recall(notification.shard_id(), notification.recall());
            } else if (notification.has_space_recall()) {
              space_recalls.receive_recall(notification.shard_id(), notification.space_recall());
            } else if (notification.lock_recall().has_probe()) {
              deadlocks.receive_probe(decode_lock_target(notification.lock_recall().target()),
                                      notification.lock_recall().probe());
            } else if (notification.has_lock_recall()) {
              locks.receive_recall(notification.lock_recall());
            }
            for (const InodeId inode_id : notification.orphan_report().inode_ids()) {
              relinquisher.handle_orphan_report(inode_id);
              if (upper_cache != nullptr) {
                upper_cache->release_orphan(inode_id);
              }
            }
          },
      .on_reconnecting = [this] { lease.renew_session(); },
      .on_session_inactive = environment.on_inactive,
      .on_newer_map =
          [this, on_newer_map = environment.on_newer_map](const proto::ClusterMap& map) {
            pipeline.follow_cluster_map(map);
            office_cache.set_node_addresses(list_edge_addresses(map, context.options.site_name));
            on_newer_map(map);
          },
      .on_revocations =
          [this, on_revoked = environment.on_credential_revoked] {
            if (link->get_revocations().is_revoked(credential.credential_id())) {
              on_revoked();
            }
          },
  });
  office_cache.set_node_addresses(
      list_edge_addresses(opened.cluster_map, context.options.site_name));
  lease.renew_session();
  allocator.request_ids();
}

std::optional<SessionLoss> Session::find_loss_at_end() const {
  if (!locks.list_held_locks().empty()) {
    return SessionLoss::kLock;
  }
  if (!cache.get_page_reservations().empty()) {
    return SessionLoss::kPages;
  }
  if (pipeline.get_accepted_sequence() > pipeline.get_committed_sequence()) {
    return SessionLoss::kMutation;
  }
  return std::nullopt;
}

void Session::add_status(ClientStatus& status) const {
  status.session_id = context.session_id;
  if (!credential.may_act_as_root() && credential.user_ids_size() == 1) {
    status.sole_user_id = credential.user_ids(0);
  }
  status.is_lease_valid = lease.is_valid();
  status.connection_error = link->get_connection_error();
  status.accepted_sequence = pipeline.get_accepted_sequence();
  status.saved_sequence = pipeline.get_saved_sequence();
  status.committed_sequence = pipeline.get_committed_sequence();
  status.last_user_sequence = pipeline.get_last_user_sequence();
  status.backlog_epoch_count = pipeline.get_backlog().get_epochs().size();
  status.backlog_bytes = pipeline.get_backlog().get_size_bytes();
  status.edge_count = pipeline.get_edges().get_edge_count();
  status.connected_edge_count = pipeline.get_edges().get_connected_edge_count();
  status.is_attached_to_edges = pipeline.get_edges().is_attached();
  cache.get_leases().visit_runs(kAllKeys, [&](const KeyRange&, LeaseMode mode) {
    if (is_readable(mode)) {
      ++(is_exclusive(mode) ? status.exclusive_lease_count : status.shared_lease_count);
    }
  });
  status.unused_grant = grants.get_total_unused_grant();
  status.cached_object_count = cache.get_object_count();
  status.memory_bytes = cache.get_memory_bytes() + blocks.get_memory_bytes() + status.backlog_bytes;
  status.wan_sent_bytes += link->get_sent_bytes();
  status.wan_received_bytes += link->get_received_bytes();
}

}  // namespace epochfs::client
