from faultcheck.driver.follower import transfers_in


def test_a_memo_with_a_unicode_line_break_stays_in_its_line(tmp_path):
    file = tmp_path / "incoming.jsonl"
    file.write_bytes('{"transfer": "a", "memo": "1\u00852\u20283"}\n{"transfer": "b"}\n'.encode())
    assert transfers_in(file) == ["a", "b"]
