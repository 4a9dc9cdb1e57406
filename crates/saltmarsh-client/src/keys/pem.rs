//! Keys in PEM: `SubjectPublicKeyInfo` and PKCS#8, as RFC 9881 specifies them for ML-DSA.

use pkcs8::der::asn1::{AnyRef, BitStringRef, OctetStringRef};
use pkcs8::der::{Decode, EncodePem, Tag, Tagged, pem};
use pkcs8::pkcs5::{pbes2, scrypt};
use pkcs8::{
    AlgorithmIdentifierRef, EncryptedPrivateKeyInfoRef, LineEnding, ObjectIdentifier,
    PrivateKeyInfoRef, SecretDocument, SubjectPublicKeyInfoRef,
};
use saltmarsh_crypto::{PublicKey, Scheme, SecretKey, Zeroizing, generate_seed};
use saltmarsh_types::{DecodeError, json};

type Result<T, E = super::SignerError> = std::result::Result<T, E>;

pub(super) const ENCRYPTED_LABEL: &str = "ENCRYPTED PRIVATE KEY";
const ML_DSA_44_OID: ObjectIdentifier = ObjectIdentifier::new_unwrap("2.16.840.1.101.3.4.3.17");
/// Falcon has no standard identifier. These are Open Quantum Safe's for padded signatures.
const FALCON_512_OID: ObjectIdentifier = ObjectIdentifier::new_unwrap("1.3.9999.3.16");
const FALCON_1024_OID: ObjectIdentifier = ObjectIdentifier::new_unwrap("1.3.9999.3.19");
/// The DER header of ML-DSA's `seed [0] IMPLICIT OCTET STRING (SIZE (32))`.
const SEED_HEADER: &[u8] = &[0x80, 32];
/// `log2(N)`, `r` and `p`. OpenSSL refuses to use more memory, so `p` supplies the work.
const SCRYPT_PARAMETERS: (u8, u32, u32) = (14, 8, 16);
/// Bounds `N * r * p` of a file, and so its decryption to 1 GiB and a few seconds.
const MAX_SCRYPT_COST: u128 = 1 << 23;
const MAX_PBKDF2_ITERATIONS: u128 = 10_000_000;

pub(super) fn find_label(text: &str) -> Option<&str> {
    Some(text.split_once("-----BEGIN ")?.1.split_once("-----")?.0)
}

fn decode_pem(text: &str, expected_label: &str) -> Result<Zeroizing<Vec<u8>>> {
    let text = text.trim_start_matches('\u{feff}').trim();
    let mut decoder = pem::Decoder::new_detect_wrap(text.as_bytes())?;
    let (label, mut der) = (decoder.type_label(), Zeroizing::new(Vec::new()));
    decoder.decode_to_end(&mut der)?;
    if label != expected_label {
        return Err(format!("the PEM label is {label:?}, expected {expected_label:?}").into());
    }
    Ok(der)
}

fn check_algorithm(oid: ObjectIdentifier) -> Result<()> {
    if oid != ML_DSA_44_OID {
        return Err(format!("the algorithm is {oid}, expected ML-DSA-44 ({ML_DSA_44_OID})").into());
    }
    Ok(())
}

/// Parses `SCHEME:HEXADECIMAL`, or an ML-DSA-44 public key in PEM.
pub fn parse_public_key(text: &str) -> Result<PublicKey, DecodeError> {
    if find_label(text).is_none() {
        return json::parse_public_key(text.trim());
    }
    let parse_pem = || -> Result<PublicKey> {
        let der = decode_pem(text, "PUBLIC KEY")?;
        let info = SubjectPublicKeyInfoRef::from_der(&der)?;
        check_algorithm(info.algorithm.oid)?;
        Ok(PublicKey::decode(
            Scheme::ml_dsa44(),
            info.subject_public_key.raw_bytes(),
        )?)
    };
    parse_pem().map_err(|reason| DecodeError::invalid("public key", reason))
}

/// Returns `None` for a scheme without a standard PEM form.
pub fn format_public_key_pem(public_key: &PublicKey) -> Option<String> {
    let oid = (public_key.scheme() == Scheme::ml_dsa44()).then_some(ML_DSA_44_OID)?;
    let info = SubjectPublicKeyInfoRef {
        algorithm: AlgorithmIdentifierRef {
            oid,
            parameters: None,
        },
        subject_public_key: BitStringRef::from_bytes(public_key.as_bytes()).ok()?,
    };
    info.to_pem(LineEnding::LF).ok()
}

pub(super) fn parse_secret_key(text: &str) -> Result<SecretKey> {
    decode_secret_key(&decode_pem(text, "PRIVATE KEY")?)
}

fn decode_secret_key(der: &[u8]) -> Result<SecretKey> {
    let info = PrivateKeyInfoRef::from_der(der)?;
    let bytes = info.private_key.as_bytes();
    match info.algorithm.oid {
        FALCON_512_OID => return Ok(SecretKey::decode(Scheme::falcon512(), bytes)?),
        FALCON_1024_OID => return Ok(SecretKey::decode(Scheme::falcon1024(), bytes)?),
        oid => check_algorithm(oid)?,
    }
    let seed = match AnyRef::from_der(bytes)? {
        choice if bytes.starts_with(SEED_HEADER) => choice.value(),
        choice if choice.tag() == Tag::Sequence => {
            AnyRef::from_der_partial(choice.value())?.0.value()
        }
        _ => return Err("the key is in expanded form; export it with its seed".into()),
    };
    Ok(SecretKey::decode(Scheme::ml_dsa44(), seed)?)
}

pub(super) fn decrypt_secret_key(text: &str, passphrase: &str) -> Result<SecretKey> {
    let der = decode_pem(text, ENCRYPTED_LABEL)?;
    let info = EncryptedPrivateKeyInfoRef::from_der(&der)?;
    let (cost, limit) = match info
        .encryption_algorithm
        .pbes2()
        .map(|parameters| &parameters.kdf)
    {
        Some(pbes2::Kdf::Scrypt(kdf)) => (
            u128::from(kdf.cost_parameter)
                * u128::from(kdf.block_size)
                * u128::from(kdf.parallelization),
            MAX_SCRYPT_COST,
        ),
        Some(pbes2::Kdf::Pbkdf2(kdf)) => (kdf.iteration_count.into(), MAX_PBKDF2_ITERATIONS),
        _ => return Err("the encryption is not PBES2 with scrypt or PBKDF2".into()),
    };
    if !(2..=limit).contains(&cost) {
        return Err(
            format!("the key derivation cost {cost} is outside the range 2 to {limit}").into(),
        );
    }
    let document: SecretDocument = info
        .decrypt(passphrase)
        .map_err(|_| "the passphrase is wrong, or the file is damaged")?;
    decode_secret_key(document.as_bytes())
}

pub(super) fn encrypt_secret_key(key: &SecretKey, passphrase: &str) -> Result<Zeroizing<String>> {
    let (oid, header) = match key.scheme() {
        scheme if scheme == Scheme::ml_dsa44() => (ML_DSA_44_OID, SEED_HEADER),
        scheme if scheme == Scheme::falcon512() => (FALCON_512_OID, &[][..]),
        scheme if scheme == Scheme::falcon1024() => (FALCON_1024_OID, &[][..]),
        scheme => return Err(format!("{scheme} has no PKCS#8 form").into()),
    };
    let bytes = Zeroizing::new([header, &key.to_bytes()].concat());
    let algorithm = AlgorithmIdentifierRef {
        oid,
        parameters: None,
    };
    let info = PrivateKeyInfoRef::new(algorithm, OctetStringRef::new(&bytes)?);
    let (log_cost, block_size, parallelization) = SCRYPT_PARAMETERS;
    let kdf = scrypt::Params::new(log_cost, block_size, parallelization)?;
    let random_bytes = generate_seed();
    let (salt, initialization_vector) = random_bytes.split_at(16);
    let parameters =
        pbes2::Parameters::generate_scrypt_aes256cbc(kdf, salt, initialization_vector.try_into()?)?;
    let document = info.encrypt_with_params(parameters, passphrase)?;
    Ok(document.to_pem(ENCRYPTED_LABEL, LineEnding::LF)?)
}

#[cfg(test)]
mod tests {
    use pkcs8::der::Encode;

    use super::*;

    #[test]
    fn decrypts_the_encrypted_key_of_every_scheme() {
        for scheme in (0..=u8::MAX).filter_map(Scheme::from_id) {
            let key = SecretKey::generate(scheme);
            let text = encrypt_secret_key(&key, "passphrase").unwrap();
            assert_eq!(
                decrypt_secret_key(&text, "passphrase")
                    .unwrap()
                    .public_key(),
                key.public_key()
            );
        }
    }

    #[test]
    fn parses_public_keys_with_any_line_width_and_ending() {
        let key = SecretKey::generate(Scheme::ml_dsa44());
        let text = format_public_key_pem(key.public_key()).unwrap();
        let digits = String::from_iter(text.lines().filter(|line| !line.starts_with('-')));
        for (prefix, width, ending) in
            [("", 64, "\n"), ("\u{feff}", 76, "\r\n"), ("\n", 2000, "\n")]
        {
            let lines = digits.as_bytes().chunks(width).map(String::from_utf8_lossy);
            let body = Vec::from_iter(lines).join(ending);
            let text = format!(
                "{prefix}-----BEGIN PUBLIC KEY-----{ending}{body}{ending}-----END PUBLIC KEY-----"
            );
            assert_eq!(
                parse_public_key(&text).as_ref(),
                Ok(key.public_key()),
                "width {width}"
            );
        }
    }

    #[test]
    fn rejects_a_key_derivation_that_would_exhaust_memory() {
        let kdf = scrypt::Params::new(30, 8, 1).unwrap();
        let parameters = pbes2::Parameters::generate_scrypt_aes256cbc(kdf, &[0; 16], [0; 16]);
        let info = EncryptedPrivateKeyInfoRef {
            encryption_algorithm: parameters.unwrap().into(),
            encrypted_data: OctetStringRef::new(&[0; 16]).unwrap(),
        };
        let text = pem::encode_string(ENCRYPTED_LABEL, LineEnding::LF, &info.to_der().unwrap());
        let error = decrypt_secret_key(&text.unwrap(), "passphrase").unwrap_err();
        assert!(error.to_string().contains("cost 8589934592"), "{error}");
    }
}
