//! The follower processes of a run on one machine. In the emulated network, they follow the validators' indexes.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::mpsc::{Receiver, channel};

use anyhow::{Context, Result};
use saltmarsh_devnet::{Endpoints, PortReservation, Source, generate_follower};
use saltmarsh_node::NodeConfig;
use saltmarsh_types::{Decode, Header};
use tempfile::TempDir;

use super::processes::Processes;
use super::schedule::ValidatorState;
use crate::clock::{Microseconds, RunClock};
use crate::emulator::{get_follower_endpoints, get_source_address};
use crate::history::{FollowerBlock, Record, Recorder};
use crate::network::Network;
use crate::validator::ValidatorEvent;
use crate::workload::Follower;

pub struct Followers<'a> {
    settings: &'a [Follower],
    pub processes: Processes,
    events: Receiver<(usize, ValidatorEvent)>,
    _ports: PortReservation,
    _data_directories: Vec<TempDir>,
}

impl<'a> Followers<'a> {
    /// Writes the followers' files, and lists them at their sources, which must not run yet.
    pub fn generate(network: &'a Network, log_directory: &Path) -> Result<Self> {
        let (workload, layout) = (&network.workload, &network.layout);
        let validator_count = workload.network.validators;
        let reservation = PortReservation::new(match workload.followers.len() {
            0 => 0,
            follower_count => validator_count + follower_count,
        })?;
        let (mut sources, mut data_directories) = (BTreeMap::new(), Vec::new());
        for (index, follower) in workload.followers.iter().enumerate() {
            for &validator in &follower.sources {
                let endpoints = match workload.links {
                    Some(_) => get_follower_endpoints(validator),
                    None => Endpoints::new("127.0.0.1", reservation.ports()[validator], 0),
                };
                sources.insert(validator, Source::enable(layout, validator, &endpoints)?);
            }
            let own_sources = follower
                .sources
                .iter()
                .map(|validator| sources[validator].clone());
            let api_port = reservation.ports()[validator_count + index];
            generate_follower(layout, &Vec::from_iter(own_sources), api_port)?;
            let path = layout.to_follower_layout().get_node_config_file(index);
            let mut config = NodeConfig::load(&path)?;
            if workload.links.is_some() {
                config.peer.source_address =
                    Some(get_source_address(validator_count + index).into());
            }
            if let Some(parent) = &follower.data_directory {
                let directory = TempDir::with_prefix_in("follower-", parent)
                    .with_context(|| format!("follower.{index}.data_directory is not writable"))?;
                config.data_directory = directory.path().to_owned();
                data_directories.push(directory);
            }
            config.save(&path)?;
        }
        let (event_sender, events) = channel();
        Ok(Self {
            settings: &workload.followers,
            processes: Processes::for_followers(network, log_directory, event_sender)?,
            events,
            _ports: reservation,
            _data_directories: data_directories,
        })
    }

    /// Starts or kills each follower, as its settings require at `time_us`.
    pub fn update_processes(&mut self, time_us: Microseconds) -> Result<()> {
        for (index, follower) in self.settings.iter().enumerate() {
            let is_running = !follower
                .get_outage_us()
                .is_some_and(|outage| outage.contains(&time_us));
            if self.processes.get_state(index).is_running != is_running {
                let state = ValidatorState {
                    is_running,
                    ..ValidatorState::default()
                };
                self.processes.set_state(index, state)?;
            }
        }
        Ok(self.processes.cluster.check_processes()?)
    }

    pub fn record_blocks(&self, clock: &RunClock, recorder: &Recorder) {
        for (follower, event) in self.events.try_iter() {
            if let ValidatorEvent::Finalized(block) = event {
                let header = Header::from_bytes(block.encoded_header)
                    .expect("the follower process runs this binary");
                recorder.append_record(Record::FollowerBlock(FollowerBlock {
                    follower,
                    height: header.height.0,
                    block: header.compute_digest().into(),
                    time_us: clock.convert_unix_us(block.unix_us),
                }));
            }
        }
    }
}
