//! The paths of a payload selector, as a trie that is built only where a payload has many members.
//!
//! A selection then takes time for the payload plus the paths, instead of their product (journal 3507).

use std::cell::{Cell, OnceCell};
use std::collections::BTreeMap;

/// Testing every path for this many fields takes about as long as grouping the paths.
const MAX_SCAN_COUNT: usize = 8;

/// Dotted paths that are relative to one value.
pub(crate) struct SelectedPaths<'p> {
    paths: Vec<&'p str>,
    /// Whether paths enter an array only at `[]`.
    pub is_strict: bool,
    /// Whether the value itself is listed.
    pub has_empty_path: bool,
    scan_count: Cell<usize>,
    fields: OnceCell<BTreeMap<&'p str, Self>>,
    elements: OnceCell<Box<Self>>,
}

impl<'p> SelectedPaths<'p> {
    pub fn new(paths: impl IntoIterator<Item = &'p str>, is_strict: bool) -> Self {
        let paths = Vec::from_iter(paths);
        Self {
            has_empty_path: paths.contains(&""),
            paths,
            is_strict,
            scan_count: Cell::new(0),
            fields: OnceCell::new(),
            elements: OnceCell::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.paths.is_empty()
    }

    /// Calls `visit` with the paths within the field `name`, or within an array's element.
    pub fn visit_member<T>(&self, name: Option<&str>, visit: impl FnOnce(&Self) -> T) -> T {
        let scan_paths = || {
            let paths = self.paths.iter();
            let suffixes = paths.filter_map(|path| find_suffix(path, name, self.is_strict));
            Self::new(suffixes, self.is_strict)
        };
        match name {
            None if self.is_strict => visit(self.elements.get_or_init(|| scan_paths().into())),
            None => visit(self),
            Some(_) if self.scan_count.replace(self.scan_count.get() + 1) < MAX_SCAN_COUNT => {
                visit(&scan_paths())
            }
            Some(name) => match self.fields.get_or_init(|| self.group_by_field()).get(name) {
                Some(suffixes) => visit(suffixes),
                None => visit(&Self::new([], self.is_strict)),
            },
        }
    }

    fn group_by_field(&self) -> BTreeMap<&'p str, Self> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for path in &self.paths {
            if let Some((field, _)) = split_first_field(path) {
                let suffix = find_suffix(path, Some(field), self.is_strict);
                groups.entry(field).or_default().extend(suffix);
            }
        }
        let groups = groups.into_iter();
        BTreeMap::from_iter(groups.map(|(field, paths)| (field, Self::new(paths, self.is_strict))))
    }
}

/// Returns the rest of `path` within the field `name` or an array's element, if it leads there.
pub(crate) fn find_suffix<'p>(
    path: &'p str,
    name: Option<&str>,
    is_strict: bool,
) -> Option<&'p str> {
    let suffix = match name {
        None if is_strict => path.strip_prefix("[]")?,
        None => path,
        Some(name) => match split_first_field(path).filter(|(field, _)| *field == name)? {
            (_, suffix) if is_strict => suffix,
            (_, suffix) => suffix.trim_start_matches("[]"),
        },
    };
    Some(suffix.strip_prefix('.').unwrap_or(suffix))
}

/// Splits a path after its first field name, which may be quoted.
pub(crate) fn split_first_field(path: &str) -> Option<(&str, &str)> {
    match path.strip_prefix('"') {
        Some(quoted) => quoted.split_once('"'),
        None => Some(path.split_at(path.find(['.', '[', ']', '"']).unwrap_or(path.len())))
            .filter(|(field, _)| !field.is_empty()),
    }
}
