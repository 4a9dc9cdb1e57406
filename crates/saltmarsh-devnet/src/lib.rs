//! Development and test networks, in which one operator holds every key.

mod cluster;
mod credentials;
mod endpoints;
mod error;
mod followers;
mod generate;
mod layout;
mod probe;
mod spawn;

pub use cluster::LocalCluster;
pub use credentials::distribute_operator_token;
pub use endpoints::{Endpoints, PortReservation};
pub use error::{DevnetError, Result};
pub use followers::{Source, generate_follower};
pub use generate::{GeneratedNetwork, NetworkSpec, generate_network};
pub use layout::NetworkLayout;
