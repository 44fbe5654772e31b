"""Seeded books and loan checks. Most applications are within one cent of a limit."""

from bisect import bisect_left
from pathlib import Path
from random import Random

from .oracle import MAX_AMOUNT, compute_verdict, sum_positions
from .record import Book, Books, Json

BORROWER_PREFIX = "borrower-q7z-"
REFERENCE_PREFIX = "reference-q7z-"
BORROWER_COUNT = 200
CANARY_BORROWER = f"{BORROWER_PREFIX}canary"
OUT_OF_RANGE_BORROWER = f"{BORROWER_PREFIX}out-of-range"
BOOK_HEADER = "borrower_id,balance_cents,variable_rate_balance_cents,monthly_payment_cents"
APPLICATION_FIELDS = ("monthly_income_cents", "requested_amount_cents", "monthly_payment_cents")


class Workload:
    """Draws requests over the current books. `canary_amounts` cannot occur by chance."""

    def __init__(self, random: Random, bank_count: int) -> None:
        self.banks = [f"bank-{index:02}" for index in range(bank_count)]
        self.submitters = self.banks
        # The fraction of requests that omit `contributors`.
        self.consortium_wide_fraction = 0.0
        # The weight, against 97 for all others, of the borrower whose checks can fail.
        self.out_of_range_weight = 3
        self.books: Books = {bank: _draw_book(random) for bank in self.banks}
        canaries = [[random.randrange(2**33, MAX_AMOUNT) for _ in range(3)] for _ in range(3)]
        self.canary_amounts = [amount for row in canaries for amount in row]
        self._canary_application = dict(zip(APPLICATION_FIELDS, canaries[2], strict=True))
        for index, book in enumerate(self.books.values()):
            book[CANARY_BORROWER] = [canaries[index % 2]]
        self.books[self.banks[0]][OUT_OF_RANGE_BORROWER] = [[MAX_AMOUNT, 0, 0], [1, 0, 0]]

    def write_books(self, directory: Path) -> None:
        directory.mkdir()
        for bank, book in self.books.items():
            (directory / f"{bank}.csv").write_bytes(encode_book(book, has_totals=False))

    def draw_next_book(self, random: Random, bank: str) -> Book:
        """Returns the book of `bank` with new rows for every ordinary borrower."""
        return self.books[bank] | _draw_book(random)

    def build_canary_request(self) -> Json:
        return {"borrower_id": CANARY_BORROWER, "application": dict(self._canary_application)}

    def draw_request(self, random: Random, policy: Json) -> Json:
        """Returns a body for POST /v1/checks, without `timeout_ms`."""
        ordinary_borrower = f"{BORROWER_PREFIX}{random.randrange(BORROWER_COUNT)}"
        borrowers = [ordinary_borrower, CANARY_BORROWER, OUT_OF_RANGE_BORROWER]
        request: Json = {
            "borrower_id": random.choices(borrowers, [87, 10, self.out_of_range_weight])[0],
            "contributors": random.sample(self.banks, random.randint(1, len(self.banks))),
            "application": dict(self._canary_application),
        }
        fraction = self.consortium_wide_fraction
        if is_consortium_wide := bool(fraction) and random.random() < fraction:
            request["contributors"] = self.banks
        if request["borrower_id"] == ordinary_borrower:
            self._draw_application(random, policy, request)
        if is_consortium_wide:
            del request["contributors"]
        return request

    def _draw_application(self, random: Random, policy: Json, request: Json) -> None:
        application = request["application"]
        application["requested_amount_cents"] = random.randrange(50_000_000)
        application["monthly_payment_cents"] = random.randrange(300_000)
        if application["requested_amount_cents"] % 2:
            application["variable_rate_amount_cents"] = application["requested_amount_cents"] // 2
        limit_name = random.choice(["dti_ok", "exposure_ok", "stress_ok", None])
        if limit_name is None:
            positions = sum_positions(self.books, request["borrower_id"], request["contributors"])
            income = sum(position[2] for position in positions) * random.randint(1, 9)
            application["monthly_income_cents"] = random.choice([0, income, income, MAX_AMOUNT])
            return

        def is_passed(income: int) -> bool:
            application["monthly_income_cents"] = income
            verdict = compute_verdict(policy, self.books, request)
            return verdict is not None and verdict[limit_name]

        lowest_income = bisect_left(range(2**26), True, key=is_passed)
        application["monthly_income_cents"] = max(0, lowest_income - random.randint(0, 1))


def encode_book(book: Book, *, has_totals: bool) -> bytes:
    """Returns a CSV file. With `has_totals`, control totals follow the header."""
    named_rows = [(borrower_id, row) for borrower_id, rows in book.items() for row in rows]
    if has_totals:
        totals = [sum(row[column] for _, row in named_rows) for column in range(3)]
        named_rows.insert(0, ("Total", totals))
    lines = [BOOK_HEADER] + [",".join([name, *map(str, row)]) for name, row in named_rows]
    return "".join(f"{line}\r\n" for line in lines).encode()


def _draw_book(random: Random) -> Book:
    def draw_row() -> list[int]:
        balance = random.randrange(30_000_000)
        return [balance, random.choice([0, balance]), random.randrange(200_000)]

    return {
        f"{BORROWER_PREFIX}{index}": [draw_row() for _ in range(random.randint(0, 2))]
        for index in range(BORROWER_COUNT)
    }
