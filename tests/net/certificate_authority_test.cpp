#include "net/certificate_authority.h"

#include <gmock/gmock.h>

#include "net/test_network.h"

namespace epochfs::net {
namespace {

proto::Credential make_client_credential(const std::string& name) {
  proto::Credential credential;
  credential.set_name(name);
  credential.set_role(proto::ROLE_CLIENT);
  credential.add_user_ids(1000);
  credential.add_group_ids(100);
  return credential;
}

class CertificateAuthorityTest : public testing::Test {
 protected:
  TestNetwork network;
  const std::filesystem::path output_path = network.directory / "output.pem";
};

TEST_F(CertificateAuthorityTest, IssuedFileIsPrivateAndCarriesTheCredential) {
  proto::Credential expected = make_client_credential("alice");
  const auto issued = get_value(network.authority.issue_credential(expected, output_path));
  EXPECT_NE(issued.credential_id(), 0);
  expected.set_credential_id(issued.credential_id());

  EXPECT_EQ(get_value(read_credential(output_path)).DebugString(), expected.DebugString());
  EXPECT_EQ(std::filesystem::status(output_path).permissions(), std::filesystem::perms{0600});
}

TEST_F(CertificateAuthorityTest, ReopenedAuthorityListsOnlyTheIssuedCredentials) {
  ASSERT_TRUE(network.authority.issue_credential(make_client_credential("bob"), output_path));
  const auto overwrite =
      network.authority.issue_credential(make_client_credential("carol"), output_path);
  EXPECT_EQ(overwrite.error().code, std::errc::file_exists);
  network.make_node_options("alice", proto::ROLE_EDGE);

  const auto reopened = get_value(CertificateAuthority::open(network.directory / "authority"));
  const std::vector<proto::Credential> credentials = get_value(reopened.list_credentials());
  ASSERT_EQ(credentials.size(), 2);
  EXPECT_EQ(credentials[0].name(), "alice");
  EXPECT_EQ(credentials[1].name(), "bob");
}

TEST_F(CertificateAuthorityTest, CreateAndOpenReportAnExistingAndAMissingAuthority) {
  EXPECT_EQ(CertificateAuthority::create(network.directory / "authority").error().code,
            std::errc::file_exists);
  EXPECT_EQ(CertificateAuthority::open(network.directory / "missing").error().code,
            std::errc::no_such_file_or_directory);
}

TEST_F(CertificateAuthorityTest, InvalidNameIsRejected) {
  for (const std::string& name : {std::string(), std::string("a\nb"), std::string(65, 'a')}) {
    const auto result =
        network.authority.issue_credential(make_client_credential(name), output_path);
    EXPECT_EQ(result.error().code, std::errc::invalid_argument);
  }
}

TEST_F(CertificateAuthorityTest, AuthorityFileIsNotACredential) {
  const auto node =
      NetworkNode::create({.credential_path = network.directory / "authority/authority.pem"});
  EXPECT_THAT(node.error().message, testing::HasSubstr("is not a credential"));
}

}  // namespace
}  // namespace epochfs::net
