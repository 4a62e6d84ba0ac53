//! A shard with its log.

use super::*;

/// A shard and the log that it has applied. It dereferences to a reader of the selected tenant.
pub struct Replica {
    reader: Reader,
    pub config: ShardConfig,
    pub log: Vec<Entry>,
    /// That of the commands that the write methods encode.
    pub format_version: u32,
}

impl std::ops::Deref for Replica {
    type Target = Reader;

    fn deref(&self) -> &Reader {
        &self.reader
    }
}

impl Replica {
    pub fn new(generations: &[&str]) -> Self {
        Self::from_config(create_config(generations))
    }

    pub fn from_config(config: ShardConfig) -> Self {
        let reader = Reader {
            shard: Arc::new(Shard::new(config.clone())),
            target: create_target(TENANT, 0),
        };
        Self {
            reader,
            config,
            log: Vec::new(),
            format_version: MAX_CLUSTER_VERSION,
        }
    }

    pub fn select_tenant(&mut self, tenant: &str) -> &mut Self {
        self.select_route(tenant, 0)
    }

    pub fn select_route(&mut self, tenant: &str, layout_version: u64) -> &mut Self {
        self.reader.target = create_target(tenant, layout_version);
        self
    }

    /// A command at which the shard stops is not added to the log, and gives `UNAVAILABLE`.
    pub fn apply_command(&mut self, command: Bytes) -> Result<WriteResponse> {
        let entries = [(self.shard.get_applied_index() + 1, Some(command))];
        let mut results = self
            .shard
            .apply(&entries)
            .map_err(|error| Error::unavailable(error.to_string()))?;
        let result = results.remove(0);
        self.log.extend(entries);
        match ShardCommandResult::decode(result).unwrap().kind.unwrap() {
            shard_command_result::Kind::Applied(response) => Ok(response),
            shard_command_result::Kind::Refused(error) => Err(error),
        }
    }

    pub fn try_write_with_id(
        &mut self,
        operation: Write,
        write_id: Option<WriteId>,
    ) -> Result<WriteResponse> {
        let request = self.create_request(operation, write_id);
        self.apply_command(encode_versioned_command(
            self.format_version,
            shard_command::Kind::Write(request),
        ))
    }

    pub fn create_request(&self, operation: Write, write_id: Option<WriteId>) -> WriteRequest {
        WriteRequest {
            target: self.target.clone(),
            write_id,
            operation: Some(operation),
            timeout_ms: None,
        }
    }

    pub fn plan_write(&self, request: &WriteRequest, previous: Option<&WritePlan>) -> WritePlan {
        let prepared = self
            .shard
            .prepare_write(request, previous, &Default::default());
        prepared.unwrap().plan
    }

    pub fn apply_plan(
        &mut self,
        request: &WriteRequest,
        plan: &WritePlan,
    ) -> Result<WriteResponse> {
        let write = PlannedWrite {
            request: Some(request.clone()),
            plan: Some(plan.clone()),
        };
        self.apply_command(encode_command(shard_command::Kind::PlannedWrite(
            write.into(),
        )))
    }

    /// Applies the next step of the tenant's bulk write, and returns whether it had one.
    pub fn continue_bulk_write(&mut self, tenant: &str) -> bool {
        let command = encode_command(shard_command::Kind::ContinueBulkWrite(tenant.into()));
        self.shard.has_bulk_write(tenant) && self.apply_command(command).is_ok()
    }

    /// Returns the affected count of a write that must apply.
    #[track_caller]
    pub fn write(&mut self, operation: Write) -> u64 {
        self.try_write_with_id(operation, None)
            .unwrap()
            .affected_count
    }

    /// Asserts that a write is refused with `code` and changes nothing that a digest covers.
    #[track_caller]
    pub fn assert_refused(&mut self, operation: Write, code: ErrorCode) -> Error {
        let digest = self.get_digest_at_version(self.format_version);
        let error = self.try_write_with_id(operation, None).unwrap_err();
        assert_eq!((error.code(), self.get_digest()), (code, digest), "{error}");
        error
    }

    pub fn get_digest(&self) -> u64 {
        self.shard.get_digests().last().unwrap().1
    }

    /// Returns the digest after an empty command of `format_version`, which decides what it covers.
    pub fn get_digest_at_version(&self, format_version: u32) -> u64 {
        if self.shard.get_format_version() >= format_version {
            return self.get_digest();
        }
        let (mut copy, noop) = (
            self.save_and_restore(),
            shard_command::Kind::ExpireClientsThroughIndex(0),
        );
        copy.apply_command(encode_versioned_command(format_version, noop))
            .unwrap();
        copy.get_digest()
    }

    pub fn finish_maintenance(&self) {
        while self.shard.run_index_maintenance() {}
    }

    pub fn try_save(&self, repository: &Repository) -> raftvec_snapshot::Result<Snapshot> {
        publish_capture(
            self.shard.capture_snapshot(),
            self.shard.get_applied_index(),
            repository,
        )
    }

    /// Returns a new replica that is restored from `manifest`.
    pub fn try_restore(
        &self,
        repository: &Repository,
        manifest: &Manifest,
    ) -> raftvec_snapshot::Result<Self> {
        let restored = Self::from_config(self.config.clone());
        restored.shard.restore(repository, manifest)?;
        Ok(restored)
    }

    /// Returns a new replica that is restored from a snapshot of this one.
    pub fn save_and_restore(&self) -> Self {
        let repository = create_repository();
        self.try_restore(&repository, self.try_save(&repository).unwrap().manifest())
            .unwrap()
    }

    /// Applies the entries of `log` that follow the applied index.
    pub fn replay_log(&self, log: &[Entry]) {
        let start = log.partition_point(|(index, _)| *index <= self.shard.get_applied_index());
        self.shard.apply(&log[start..]).unwrap();
    }

    /// Returns the files of a new snapshot that the log determines.
    pub fn compute_state_files(&self) -> Vec<FileRef> {
        list_files(&self.try_save(&create_repository()).unwrap(), false)
    }
}
