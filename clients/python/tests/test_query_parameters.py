"""Every route refuses a query parameter that it would ignore."""

from support import Bank, run_check


def test_every_route_refuses_an_unknown_parameter(bank: Bank) -> None:
    job_id = run_check(bank.client, bank.id).job_id
    paths = bank.http.get("/openapi.json").json()["paths"] | {"/openapi.json": ["get"]}
    assert "/v1/statement" in paths
    for template, methods in paths.items():
        path = template.format(job_id=job_id, name="default", id="hold")
        for method in methods:
            response = bank.http.request(method, path, params={"from": "2027-01-01"})
            assert (response.status_code, response.json()["field"]) == (400, "from"), path


def test_parameter_of_another_route_is_refused_with_the_valid_names(bank: Bank) -> None:
    period = {"decided_from": "2027-01-01T00:00:00Z"}
    assert bank.http.get("/v1/statement", params=period).status_code == 200
    assert bank.http.head("/v1/statement", params=period).status_code == 200
    problem = bank.http.get("/v1/statement", params=period | {"limit": "1"}).json()
    assert (problem["code"], problem["field"]) == ("malformed_request", "limit")
    assert "decided_from, decided_before" in problem["detail"]


def test_token_is_checked_before_the_parameters(bank: Bank) -> None:
    response = bank.http.get("/v1/checks?idempotency_key=X", headers={"Authorization": ""})
    assert response.status_code == 401
