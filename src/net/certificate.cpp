#include "net/certificate.h"

#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include "base/check.h"
#include "base/serialization.h"
#include "base/whole_file.h"

namespace epochfs::net {
namespace {

using BioPointer = OpenSslPointer<BIO, BIO_free>;
using ExtensionPointer = OpenSslPointer<X509_EXTENSION, X509_EXTENSION_free>;
using OctetStringPointer = OpenSslPointer<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free>;

// A UUID under the arc 2.25, which needs no registration (ITU-T X.667).
constexpr const char* kCredentialOid = "2.25.94294649644919026602185747305837305543";
// Certificates are valid at all times, so that a wrong wall clock cannot disconnect a node.
constexpr const char* kNotBefore = "19700101000000Z";
constexpr const char* kNotAfter = "99991231235959Z";

const ASN1_OBJECT* get_credential_oid() {
  static const ASN1_OBJECT* const oid = OBJ_txt2obj(kCredentialOid, /*no_name=*/1);
  return oid;
}

const unsigned char* get_unsigned_data(const std::string& text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

bool add_standard_extension(X509* certificate, int extension_id, const char* value) {
  const ExtensionPointer extension(X509V3_EXT_conf_nid(nullptr, nullptr, extension_id, value));
  return extension && X509_add_ext(certificate, extension.get(), -1) == 1;
}

// The extension's value is a DER OCTET STRING that holds the serialized credential.
bool add_credential_extension(X509* certificate, const proto::Credential& credential) {
  const std::string serialized = serialize_message(credential);
  const OctetStringPointer content(ASN1_OCTET_STRING_new());
  if (!content || ASN1_OCTET_STRING_set(content.get(), get_unsigned_data(serialized),
                                        static_cast<int>(serialized.size())) != 1) {
    return false;
  }
  const OctetStringPointer value(
      ASN1_item_pack(content.get(), ASN1_ITEM_rptr(ASN1_OCTET_STRING), nullptr));
  if (!value) {
    return false;
  }
  const ExtensionPointer extension(
      X509_EXTENSION_create_by_OBJ(nullptr, get_credential_oid(), /*crit=*/0, value.get()));
  return extension && X509_add_ext(certificate, extension.get(), -1) == 1;
}

// Returns a new key and its certificate, still without issuer, extensions and signature.
Result<PemBundle> generate_unsigned_bundle(const std::string& name, uint64_t serial_number) {
  PemBundle bundle;
  bundle.key.reset(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  X509* certificate = bundle.certificates.emplace_back(X509_new()).get();
  if (!bundle.key || certificate == nullptr || X509_set_version(certificate, X509_VERSION_3) != 1 ||
      ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial_number) != 1 ||
      ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), kNotBefore) != 1 ||
      ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), kNotAfter) != 1 ||
      X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), NID_commonName, MBSTRING_UTF8,
                                 get_unsigned_data(name), -1, -1, 0) != 1 ||
      X509_set_pubkey(certificate, bundle.key.get()) != 1) {
    return make_openssl_error(std::errc::io_error,
                              fmt::format("cannot generate a certificate for name={:?}", name));
  }
  return bundle;
}

bool sign_certificate(X509* certificate, const PemBundle& issuer) {
  const X509_NAME* issuer_name = X509_get_subject_name(issuer.certificates.front().get());
  return X509_set_issuer_name(certificate, issuer_name) == 1 &&
         X509_sign(certificate, issuer.key.get(), EVP_sha256()) > 0;
}

BioPointer open_memory_reader(const std::string& contents) {
  BioPointer reader(BIO_new_mem_buf(contents.data(), static_cast<int>(contents.size())));
  CHECK(reader != nullptr);
  return reader;
}

}  // namespace

Result<PemBundle> generate_authority_bundle() {
  const uint64_t serial_number = generate_serial_number();
  const std::string name = fmt::format("epochfs authority {:016x}", serial_number);
  ASSIGN_OR_RETURN(PemBundle bundle, generate_unsigned_bundle(name, serial_number));
  X509* certificate = bundle.certificates.front().get();
  if (!add_standard_extension(certificate, NID_basic_constraints, "critical,CA:TRUE,pathlen:0") ||
      !add_standard_extension(certificate, NID_key_usage, "critical,keyCertSign") ||
      !sign_certificate(certificate, bundle)) {
    return make_openssl_error(std::errc::io_error, "cannot sign the authority's certificate");
  }
  return bundle;
}

Result<PemBundle> generate_credential_bundle(const PemBundle& authority,
                                             const proto::Credential& credential) {
  ASSIGN_OR_RETURN(PemBundle bundle,
                   generate_unsigned_bundle(credential.name(), credential.credential_id()));
  X509* certificate = bundle.certificates.front().get();
  X509* authority_certificate = authority.certificates.front().get();
  if (!add_standard_extension(certificate, NID_basic_constraints, "critical,CA:FALSE") ||
      !add_standard_extension(certificate, NID_key_usage, "critical,digitalSignature") ||
      !add_credential_extension(certificate, credential) ||
      !sign_certificate(certificate, authority) || X509_up_ref(authority_certificate) != 1) {
    return make_openssl_error(std::errc::io_error, "cannot sign the certificate");
  }
  bundle.certificates.emplace_back(authority_certificate);
  return bundle;
}

uint64_t generate_serial_number() {
  uint64_t number = 0;
  CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(&number), sizeof(number)) == 1);
  return (number >> 1) | 1;
}

Result<proto::Credential> extract_credential(const X509& certificate) {
  const int index = X509_get_ext_by_OBJ(&certificate, get_credential_oid(), -1);
  if (index < 0) {
    return make_error(std::errc::permission_denied, "certificate carries no epochfs credential");
  }
  const ASN1_OCTET_STRING* value = X509_EXTENSION_get_data(X509_get_ext(&certificate, index));
  const OctetStringPointer content(
      static_cast<ASN1_OCTET_STRING*>(ASN1_item_unpack(value, ASN1_ITEM_rptr(ASN1_OCTET_STRING))));
  proto::Credential credential;
  if (!content || !credential.ParseFromArray(ASN1_STRING_get0_data(content.get()),
                                             ASN1_STRING_length(content.get()))) {
    return make_error(std::errc::permission_denied, "certificate carries a malformed credential");
  }
  return credential;
}

Result<PemBundle> read_pem_bundle(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const std::string contents, read_whole_file(path));
  // Without this callback, OpenSSL prompts on the terminal for an encrypted key.
  const auto refuse_passphrase = [](char*, int, int, void*) { return -1; };
  PemBundle bundle;
  bundle.key.reset(PEM_read_bio_PrivateKey(open_memory_reader(contents).get(), nullptr,
                                           refuse_passphrase, nullptr));
  const BioPointer reader = open_memory_reader(contents);
  while (X509* certificate = PEM_read_bio_X509(reader.get(), nullptr, refuse_passphrase, nullptr)) {
    bundle.certificates.emplace_back(certificate);
  }
  ERR_clear_error();
  if (bundle.certificates.empty()) {
    return make_error(std::errc::invalid_argument, "{:?} holds no PEM certificate", path.string());
  }
  return bundle;
}

Result<void> write_pem_bundle(const PemBundle& bundle, const std::filesystem::path& path) {
  const BioPointer writer(BIO_new(BIO_s_mem()));
  CHECK(writer != nullptr);
  bool is_encoded = !bundle.key || PEM_write_bio_PrivateKey(writer.get(), bundle.key.get(), nullptr,
                                                            nullptr, 0, nullptr, nullptr) == 1;
  for (const CertificatePointer& certificate : bundle.certificates) {
    is_encoded = is_encoded && PEM_write_bio_X509(writer.get(), certificate.get()) == 1;
  }
  if (!is_encoded) {
    return make_openssl_error(std::errc::io_error,
                              fmt::format("cannot encode {:?}", path.string()));
  }
  char* data = nullptr;
  const size_t size_bytes = BIO_get_mem_data(writer.get(), &data);
  return create_private_file(path, std::string_view(data, size_bytes));
}

}  // namespace epochfs::net
