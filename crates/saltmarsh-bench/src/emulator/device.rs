//! The network namespace, its TUN devices and their routes.

use std::fmt::Write as _;
use std::fs::{self, File, OpenOptions};
use std::io::{self, Write as _};
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::process::{getegid, geteuid};
use rustix::thread::{UnshareFlags, unshare_unsafe};

use super::address::{
    CLIENT_ADDRESS, get_api_address, get_peer_address, get_remote_client_address,
};
use crate::workload::Links;

const TUN_CONTROL_FILE: &str = "/dev/net/tun";
const DEVICE_PREFIX: &str = "wan";
const MTU_BYTES: usize = 1500;
/// The kernel drops a packet when a device's thread has this many unread ones.
const DEVICE_QUEUE_LENGTH: usize = 30_000;

/// Moves this thread, and the threads and processes that it starts, into a new network namespace.
/// Without `CAP_SYS_ADMIN` it needs a user namespace too, so the process must have one thread.
pub fn enter_network_namespace() -> Result<()> {
    let (user_id, group_id) = (geteuid().as_raw(), getegid().as_raw());
    // SAFETY: Only `UnshareFlags::FILES` is unsafe.
    let unshare = |flags| unsafe { unshare_unsafe(flags) };
    if unshare(UnshareFlags::NEWNET).is_ok() {
        return Ok(());
    }
    let enter_user_namespace = || -> io::Result<()> {
        unshare(UnshareFlags::NEWUSER | UnshareFlags::NEWNET)?;
        // `ip` and `tc` keep the namespace's capabilities only as user 0.
        fs::write("/proc/self/uid_map", format!("0 {user_id} 1"))?;
        fs::write("/proc/self/setgroups", "deny")?;
        fs::write("/proc/self/gid_map", format!("0 {group_id} 1"))
    };
    enter_user_namespace().context("the links table requires root or unprivileged user namespaces")
}

/// Returns nonblocking devices. All peer packets for one validator pass through the same one.
/// Clients have further devices, so that their bursts delay no vote.
pub fn create_devices(
    links: &Links,
    validator_count: usize,
    peer_device_count: usize,
    client_device_count: usize,
) -> Result<Vec<File>> {
    let get_name = |index: usize| format!("{DEVICE_PREFIX}{index}");
    let (mut ip_commands, mut tc_commands) = ("link set lo up\n".to_owned(), String::new());
    let mut devices = Vec::new();
    for name in (0..peer_device_count + client_device_count).map(get_name) {
        // Loss applies to packets of one MTU, so TCP must not send larger ones.
        let device = open_device(&name, links.loss_percent == 0.0)
            .with_context(|| format!("cannot create a device with {TUN_CONTROL_FILE}"))?;
        devices.push(device);
        let setting = format!("/proc/sys/net/ipv4/conf/{name}/route_localnet");
        fs::write(&setting, "1").with_context(|| format!("cannot write {setting}"))?;
        writeln!(tc_commands, "qdisc replace dev {name} root noqueue")?;
        writeln!(
            ip_commands,
            "link set {name} mtu {MTU_BYTES} txqueuelen {DEVICE_QUEUE_LENGTH} up"
        )?;
    }
    let mut routes: Vec<_> = (0..validator_count)
        .map(|validator| (get_peer_address(validator), validator % peer_device_count))
        .collect();
    for region in 0..links.region_count() {
        let [request_device, response_device] = [2 * region, 2 * region + 1]
            .map(|index| peer_device_count + index % client_device_count);
        routes.extend(
            (0..validator_count)
                .map(|validator| (get_api_address(region, validator), request_device)),
        );
        routes.push((get_remote_client_address(region), response_device));
    }
    // A route's source address must be assigned to a device.
    writeln!(ip_commands, "address add {CLIENT_ADDRESS}/32 dev lo")?;
    for (address, index) in routes {
        // In another table, the route would rank below that of 127.0.0.0/8.
        writeln!(
            ip_commands,
            "route add {address}/32 dev {} src {CLIENT_ADDRESS} table local",
            get_name(index)
        )?;
    }
    run_commands("ip", &ip_commands)?;
    run_commands("tc", &tc_commands)?;
    Ok(devices)
}

/// Returns how many packets the kernel has dropped because a device's queue was full.
pub fn count_dropped_packets() -> Result<u64> {
    let devices = procfs::net::dev_status()?.into_values();
    Ok(devices
        .filter(|device| device.name.starts_with(DEVICE_PREFIX))
        .map(|device| device.sent_drop)
        .sum())
}

fn open_device(name: &str, has_segmentation_offload: bool) -> io::Result<File> {
    let device = OpenOptions::new()
        .read(true)
        .write(true)
        .custom_flags(libc::O_NONBLOCK)
        .open(TUN_CONTROL_FILE)?;
    let mut request = libc::ifreq {
        ifr_name: std::array::from_fn(|index| {
            name.as_bytes().get(index).copied().unwrap_or(0) as _
        }),
        ifr_ifru: libc::__c_anonymous_ifr_ifru {
            ifru_flags: (libc::IFF_TUN | libc::IFF_NO_PI | libc::IFF_VNET_HDR) as _,
        },
    };
    let mut offloads = libc::TUN_F_CSUM;
    if has_segmentation_offload {
        offloads |= libc::TUN_F_TSO4;
    }
    let (descriptor, offloads) = (device.as_raw_fd(), libc::c_ulong::from(offloads));
    // SAFETY: `TUNSETIFF` accesses one `ifreq`, and `TUNSETOFFLOAD` takes its argument by value.
    let has_failed = unsafe {
        libc::ioctl(descriptor, libc::TUNSETIFF, &raw mut request) < 0
            || libc::ioctl(descriptor, libc::TUNSETOFFLOAD, offloads) < 0
    };
    if has_failed {
        return Err(io::Error::last_os_error());
    }
    Ok(device)
}

/// Runs the lines of `commands` with `program`, which is part of iproute2.
fn run_commands(program: &str, commands: &str) -> Result<()> {
    let search_path = std::env::var("PATH").unwrap_or_default() + ":/usr/sbin:/sbin";
    let mut child = Command::new(program)
        .env("PATH", search_path)
        .args(["-batch", "-"])
        .stdin(Stdio::piped())
        .spawn()
        .with_context(|| format!("cannot run {program}; the links table requires iproute2"))?;
    let mut input = child.stdin.take().expect("stdin is piped");
    let result = input.write_all(commands.as_bytes());
    drop(input);
    let status = child.wait()?;
    ensure!(status.success(), "{program} failed ({status})");
    Ok(result?)
}
