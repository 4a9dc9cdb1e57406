"""Suspension by the offline key and by the authority."""

import pytest

from saltmarsh import (
    Client,
    Key,
    OperationRejectedError,
    Participant,
    RefusedError,
    Transfer,
    UnresolvedError,
    generate_key,
)


def test_suspends_a_participant_until_the_authority_resumes_it(devnet, tmp_path):
    authority = Participant(devnet / "authority.toml")
    number = authority.register_participant("Suspended Bank", generate_key(tmp_path / "bank.key"))
    (account,) = authority.open_accounts(number, 1)
    authority.issue_funds(account, 10)
    config_file = devnet / "suspended.toml"
    config_file.write_text(f'genesis_file = "genesis.json"\nparticipant = {number}\n')
    client = Client(config_file)
    client.raise_min_height(authority.client.min_height)
    bank = Participant(client, signer=Key(tmp_path / "bank.key"))
    transfer = Transfer(account, 680, 1)

    offline_key, other_key = (generate_key(tmp_path / name) for name in ("offline", "other"))
    bank.set_offline_key(offline_key)
    with pytest.raises(OperationRejectedError, match="not_authorized"):
        bank.set_offline_key(other_key)
    with pytest.raises(RefusedError):
        client.suspend_with_offline_key(number, tmp_path / "other")
    record = client.get_participant(number)
    assert (record.offline_key, record.is_suspended) == (offline_key, False)

    first_height = client.suspend_with_offline_key(number, tmp_path / "offline")
    record = client.get_participant(number)
    assert (record.suspension_height, record.is_suspended) == (first_height, True)
    with pytest.raises(RefusedError, match="is suspended") as raised:
        bank.send_transfer(transfer)
    assert isinstance(raised.value, UnresolvedError)

    with pytest.raises(ValueError, match="participant is required"):
        authority.set_offline_key(other_key)
    authority.set_offline_key(other_key, participant=number)
    second_height = authority.suspend_participant(number)
    with pytest.raises(OperationRejectedError, match="suspension_mismatch"):
        authority.resume_participant(number, first_height)
    authority.resume_participant(number, second_height)
    client.raise_min_height(authority.client.min_height)
    record = client.get_participant(number)
    assert (record.offline_key, record.is_suspended) == (other_key, False)
    assert bank.send_transfer(transfer).outcome == "settled"
    assert client.get_balance(account) == 9
