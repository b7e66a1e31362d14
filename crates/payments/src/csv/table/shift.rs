//! A spreadsheet may split cells at every kind of separator, which pushes the later ones to the right
//! (journal/bug-resaved-file-was-paid-twice.md).

use super::{DELIMITERS, Row, outlasts_a_spreadsheet};

impl Row<'_> {
    /// Says how a split may have changed one of `columns`, or could do so and leave no trace. It shows
    /// anyway if it reaches the column `id`, or pushes anything but a number into `quantity`.
    pub fn risk_of_shift(&self, id: &str, quantity: &str, columns: &[&str]) -> Option<String> {
        let place = |column: &str| self.header.iter().position(|name| name == column);
        let watched = || columns.iter().filter_map(|column| place(column));
        let (exposed, quantity) = (place(id)? + 1..=watched().max()?, place(quantity)?);
        if let Some(start) = self.split_quotation(*exposed.end()) {
            return Some(format!(
                "the value that begins with {start:.80} is split, because a space stands before its \
                 quote. If no run has paid the row, take that space out"
            ));
        }
        if exposed.clone().all(|at| at == quantity) {
            return None;
        }
        let (cells, width) =
            (&self.record.padded, self.header.iter().rposition(|name| !name.is_empty())? + 1);
        if let Some(spare) = self.record.cells.iter().skip(width).find(|it| !it.is_empty()) {
            return Some(format!(
                "{spare:.80} is in a column with no name, as if a spreadsheet had split a cell. If \
                 no run has paid the row, put that cell together, or name the column if none was split"
            ));
        }
        let splits = |letter: char| {
            u8::try_from(letter).is_ok_and(|it| it != self.delimiter && DELIMITERS.contains(&it))
        };
        // A name that is split too gives the pieces one more column to hide in.
        let later_names = self.header.iter().skip(exposed.end() + 1);
        let room = width + later_names.flat_map(|name| name.matches(splits)).count();
        let passes_changed = |split: &[usize]| {
            let pieces = cells.iter().enumerate().flat_map(|(at, cell)| {
                cell.split(move |letter| splits(letter) && split.contains(&at)).map(str::trim)
            });
            let saved = Vec::from_iter(pieces);
            saved.iter().skip(room).all(|it| matches!(*it, "" | "\"\""))
                && saved.get(quantity).is_some_and(|it| may_be_saved_as_a_number(it))
                && watched().any(|at| saved.get(at).copied() != self.record.cells.get(at))
        };
        let split = Vec::from_iter(
            exposed.filter(|&at| cells.get(at).is_some_and(|it| it.contains(splits))),
        );
        // Quotes, or the choice of separators, may keep some of them whole.
        let risky =
            split.chunks(1).chain(split.chunks(usize::MAX)).find(|it| passes_changed(it))?;
        Some(format!(
            "a spreadsheet may split {:.80} at its separator and leave no trace. If no run has paid \
             the row, take that separator out",
            &cells[risky[0]]
        ))
    }

    /// The first piece of a value such as ` "Lee, Ann"`, if it begins before the column `end`.
    fn split_quotation(&self, end: usize) -> Option<&str> {
        let cells = self.record.padded.iter().enumerate();
        let mut unpaired = cells.filter(|(_, cell)| cell.matches('"').count() % 2 == 1);
        let (at, start) = unpaired.find(|(_, cell)| {
            cell.starts_with(char::is_whitespace) && cell.trim_start().starts_with('"')
        })?;
        (at < end && unpaired.next().is_some()).then(|| start.trim())
    }
}

fn may_be_saved_as_a_number(text: &str) -> bool {
    text.parse::<u64>().is_ok() || !outlasts_a_spreadsheet(text)
}
