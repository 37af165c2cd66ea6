import csv

from oddspan.exports.tables import write_csv


def test_names_that_a_spreadsheet_would_convert_stay_text_and_others_stay_as_they_are(tmp_path):
    converted = [
        "0012",
        "012",
        "1.10",
        "3E5",
        "1-2",
        "12/3",
        "MAR1",
        "1 Sept",
        "8:30",
        "5%",
        "True",
        "1" * 16,
    ]
    plain = ["12", "0", "S012", "E5", "12a", "H-01", "Mars1", "deck", "%", "2027-03-02T08:50:30Z"]
    write_csv(tmp_path / "out.csv", {"sensor": str}, [(name,) for name in converted + plain])
    with (tmp_path / "out.csv").open(encoding="utf-8-sig", newline="") as file:
        assert [row["sensor"] for row in csv.DictReader(file)] == [f"'{name}" for name in converted] + plain
