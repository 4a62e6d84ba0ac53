//! Behavior that the real and the simulated file system share.

use std::io::ErrorKind;

use raftvec_snapshot::{BUFFER_ALIGNMENT, Error, read_record, write_record};

use crate::fixture::*;

#[test]
fn writes_are_positional_and_reopening_does_not_truncate() {
    run_on_both_file_systems(|file_system, directory| {
        let path = directory.join("file");
        write_bytes(&*file_system, &path, b"abc");
        let mut file = file_system.open_for_writing(&path).unwrap();
        file.write_at(5, b"yz").unwrap();
        file.write_at(1, b"B").unwrap();
        file.write_at(100, b"").unwrap();
        file.sync().unwrap();
        assert_eq!(read_bytes(&*file_system, &path), b"aBc\0\0yz");
        assert_eq!(file_system.read_at(&path, 1, 2).unwrap(), b"Bc");
        assert_eq!(file_system.read_at(&path, 6, 9).unwrap(), b"z");
        assert_eq!(file_system.read_at(&path, 50, 9).unwrap(), b"");
        assert!(file_system.get_available_space(directory).unwrap() > 0);
    });
}

#[test]
fn mapping_is_aligned_and_outlives_its_file() {
    run_on_both_file_systems(|file_system, directory| {
        let path = directory.join("file");
        for length in [0, 1, 63, 5000] {
            let expected = generate_content(1, length);
            write_bytes(&*file_system, &path, &expected);
            let bytes = file_system.read_file(&path).unwrap();
            file_system.remove_file(&path).unwrap();
            assert_eq!(bytes, expected);
            assert!(length == 0 || bytes.as_ptr().addr().is_multiple_of(BUFFER_ALIGNMENT));
        }
    });
}

#[test]
fn rename_replaces_its_target_and_keeps_the_file_open() {
    run_on_both_file_systems(|file_system, directory| {
        let [source, target] = ["source", "target"].map(|name| directory.join(name));
        let mut replaced_file = file_system.open_for_writing(&target).unwrap();
        let mut renamed_file = file_system.open_for_writing(&source).unwrap();
        file_system.rename(&source, &target).unwrap();
        file_system.sync_directory(directory).unwrap();
        renamed_file.write_at(0, b"new").unwrap();
        replaced_file.write_at(0, b"old").unwrap();
        assert_eq!(file_system.list_directory(directory).unwrap(), ["target"]);
        assert_eq!(read_bytes(&*file_system, &target), b"new");
    });
}

#[test]
fn directories_are_listed_in_order_and_removed_recursively() {
    run_on_both_file_systems(|file_system, directory| {
        for name in ["b/nested", "b/nested", "bb"] {
            file_system
                .create_directories(&directory.join(name))
                .unwrap();
        }
        for name in ["c", "a", "b/nested/file"] {
            write_bytes(&*file_system, &directory.join(name), b"content");
        }
        assert_eq!(
            file_system.list_directory(directory).unwrap(),
            ["a", "b", "bb", "c"]
        );
        file_system.remove_directory(&directory.join("b")).unwrap();
        assert_eq!(
            file_system.list_directory(directory).unwrap(),
            ["a", "bb", "c"]
        );
    });
}

#[test]
fn missing_paths_are_not_found_except_by_removal() {
    run_on_both_file_systems(|file_system, directory| {
        let path = directory.join("missing");
        let errors = [
            file_system.read_at(&path, 0, 1).err(),
            file_system.read_file(&path).err(),
            file_system.list_directory(&path).err(),
            file_system.sync_directory(&path).err(),
            file_system.rename(&path, &directory.join("other")).err(),
            file_system.open_for_writing(&path.join("child")).err(),
        ];
        assert_eq!(
            errors.map(|error| error.unwrap().kind()),
            [ErrorKind::NotFound; 6]
        );
        file_system.remove_file(&path).unwrap();
        file_system.remove_directory(&path.join("child")).unwrap();
    });
}

#[test]
fn record_is_replaced_and_its_version_is_checked() {
    run_on_both_file_systems(|file_system, directory| {
        let (file_system, path) = (&*file_system, &directory.join("identity"));
        assert_eq!(read_record::<String>(file_system, path, 1).unwrap(), None);
        write_bytes(file_system, &directory.join("identity.tmp"), &[1; 100]);
        for expected in ["a long first value", "short"] {
            write_record(file_system, path, 1, &expected).unwrap();
            assert_eq!(
                read_record::<String>(file_system, path, 1)
                    .unwrap()
                    .unwrap(),
                expected
            );
        }
        assert_eq!(file_system.list_directory(directory).unwrap(), ["identity"]);
        assert!(matches!(
            read_record::<String>(file_system, path, 2),
            Err(Error::UnsupportedVersion {
                version: 1,
                supported_version: 2,
                ..
            })
        ));
    });
}
