"""Malformed arguments are named before anything is sent, and their values are never repeated."""

from collections.abc import Callable

import pytest
from support import Bank, submit_check

from bulwark_client import Client, InvalidArgumentError, verify_webhook

SECRET = "0123456789secret"


def assert_invalid(call: Callable[[], object], argument_name: str) -> None:
    with pytest.raises(InvalidArgumentError, match=f"^{argument_name} ") as raised:
        call()
    assert SECRET not in repr(raised.value)
    assert raised.value.__context__ is None


@pytest.mark.parametrize("template", ["{}\n", "{}\r\n", "{} ", "\n{}", "{}\0", "\ufeff{}", ""])
def test_malformed_token(bank: Bank, template: str) -> None:
    token = template.format(SECRET)
    assert_invalid(lambda: Client(bank.entry["url"], token).get_account(), "api_token")


@pytest.mark.parametrize("template", ["{}", "http://user:{}@127.0.0.1:1", "http://127.0.0.1:{}"])
def test_url_with_a_secret(template: str) -> None:
    assert_invalid(lambda: Client(template.format(SECRET), "token"), "url")


def test_malformed_idempotency_key(bank: Bank) -> None:
    key = f"{SECRET}\n"
    assert_invalid(
        lambda: submit_check(bank.client, bank.id, idempotency_key=key), "idempotency_key"
    )


@pytest.mark.parametrize("template", ["whsec_{}\u00e9", "whsec_{}A"])
def test_malformed_webhook_secret(template: str) -> None:
    assert_invalid(lambda: verify_webhook(b"{}", {}, template.format(SECRET)), "webhook_secret")
