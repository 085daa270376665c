"""The check of the nodes' logs."""

import unittest

from fleet import REBUILD_TEXT, STORE_DAMAGE_TEXT, find_defect


def format_line(second: int, text: str) -> str:
    return f"2026-08-01T10:00:{second:02}.000000Z  WARN ridgesync: {text}"


class DamageTest(unittest.TestCase):
    def test_damage_is_expected_only_from_its_injection_until_the_rebuild(self) -> None:
        early, before, during, late = (
            format_line(s, f"session failed: {STORE_DAMAGE_TEXT}") for s in (0, 1, 3, 59)
        )
        lines = [early, before, format_line(2, REBUILD_TEXT), during, late]
        self.assertEqual(find_defect(lines, {1}), early)
        self.assertEqual(find_defect(lines, {0}), late)
        self.assertIsNone(find_defect(lines, {0, 4}))
