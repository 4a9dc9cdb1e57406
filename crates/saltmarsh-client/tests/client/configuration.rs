//! Endpoint settings and bearer tokens.

use saltmarsh_client::*;
use saltmarsh_types::testing::{TestConfig, TestNetwork};

use crate::support::Fixture;

#[tokio::test]
async fn sends_each_token_only_to_its_validator() {
    let fixture = Fixture::start_with(&[0; 3], |options| {
        options.endpoints[0].token = Some("first".into());
        options.endpoints[1].token = Some("second".into());
    })
    .await;
    fixture.client.connect_all().await;
    fixture.settle_amounts(&[1]).await;
    let actual: Vec<_> = fixture
        .network
        .validators
        .iter()
        .map(|validator| Vec::from_iter(validator.authorizations.lock().clone()))
        .collect();
    assert_eq!(
        actual,
        [vec!["Bearer first"], vec!["Bearer second"], vec![]]
    );
}

/// There is no runtime here, so no case can open a connection.
#[test]
fn rejects_invalid_settings() {
    let genesis = TestNetwork::new(&TestConfig::default()).genesis;
    let build_endpoint = |id, url: &str, token: Option<&str>| EndpointOptions {
        validator: ValidatorId(id),
        url: Some(url.into()),
        token: token.map(Into::into),
    };
    let get_error = |options| {
        Client::new(genesis.clone(), options)
            .err()
            .unwrap()
            .to_string()
    };
    for (endpoints, expected) in [
        (
            vec![build_endpoint(0, "validator.invalid:8080", None)],
            "is not of the form",
        ),
        (
            vec![build_endpoint(
                0,
                "http://validator.invalid",
                Some("secret"),
            )],
            "a token requires https",
        ),
        (
            vec![build_endpoint(
                0,
                "https://validator.invalid",
                Some("secret\nx: y"),
            )],
            "control character",
        ),
        (
            vec![
                build_endpoint(0, "http://a.invalid", None),
                build_endpoint(0, "http://b.invalid", None),
            ],
            "listed twice",
        ),
        (
            vec![
                build_endpoint(0, "http://a.invalid", None),
                build_endpoint(1, "http://a.invalid/", None),
            ],
            "also has URL",
        ),
        (
            vec![EndpointOptions {
                validator: ValidatorId(99),
                ..EndpointOptions::default()
            }],
            "requires a url",
        ),
    ] {
        let message = get_error(ClientOptions {
            endpoints,
            ..ClientOptions::default()
        });
        assert!(
            message.contains(expected) && !message.contains("secret"),
            "{message}"
        );
    }
    let message = get_error(ClientOptions {
        ca_certificates: Some(b"text".to_vec()),
        ..ClientOptions::default()
    });
    assert!(
        message.contains("at least one PEM certificate"),
        "{message}"
    );
}
