#!/bin/bash
# Creates the network namespaces tablet-0 and so on, with the addresses 10.200.1.1, 10.200.2.1 and so on. They reach each
# other at full speed. Each TABLETS_PER_LINK of them share 20,000 B/s in each direction to other machines, limited below
# TCP, with packets of 1,500 bytes and a queue of 40. Run it as root, on a test machine. It needs `nft`.
set -euo pipefail
usage="usage: create_links.sh TABLET_COUNT TABLETS_PER_LINK"
tablet_count=${1:?$usage}
tablets_per_link=${2:?$usage}

ip link show crews &> /dev/null || {
    ip link add crews up type bridge
    ip address add 10.200.0.1/16 dev crews
    ip link add uploads up type ifb
    tc qdisc add dev crews ingress
    tc filter add dev crews ingress protocol ip prio 1 u32 match ip dst 10.200.0.1 flowid :1
    tc filter add dev crews ingress protocol ip prio 2 u32 match u32 0 0 action mirred egress redirect dev uploads
    # With bridge-nf-call-iptables, packets that pass through `uploads` would skip the address translation.
    sysctl -qew net.ipv4.ip_forward=1 net.bridge.bridge-nf-call-iptables=0
    nft "table ip crews { chain out { type nat hook postrouting priority 100; ip saddr 10.200.0.0/16 ip daddr != 10.200.0.0/16 masquerade; }; }"
}

for ((index = 0; index < tablet_count; index++)); do
    namespace=tablet-$index
    [[ -e /run/netns/$namespace ]] && continue
    ip netns add "$namespace"
    ip link add "$namespace" up master crews type veth peer name wifi gso_max_segs 1 netns "$namespace"
    ip -netns "$namespace" -batch - <<< "link set lo up
link set wifi up
address add 10.200.$((index + 1)).1/16 dev wifi
route add default via 10.200.0.1"
done

# Packets that match no class, which are those of the nodes' APIs, are not limited.
limit_direction() {
    local interface=$1 address_field=$2 class
    tc qdisc del dev "$interface" root 2> /dev/null || true
    {
        echo "qdisc add dev $interface root handle 1: htb"
        echo "filter add dev $interface parent 1: protocol ip prio 1 u32 match ip src 10.200.0.1 flowid 1:0"
        for ((index = 0; index < tablet_count; index++)); do
            printf -v class 1:%x $((index / tablets_per_link + 1))
            if ((index % tablets_per_link == 0)); then
                echo "class add dev $interface parent 1: classid $class htb rate 160kbit burst 1600 cburst 1600 quantum 1600"
                echo "qdisc add dev $interface parent $class pfifo limit 40"
            fi
            echo "filter add dev $interface parent 1: protocol ip prio 2 u32 match ip $address_field 10.200.$((index + 1)).1 flowid $class"
        done
    } | tc -batch -
}
limit_direction crews dst
limit_direction uploads src
