#!/bin/bash
# Limits each TCP connection to 20,000 B/s from PORT to this machine, below TCP and with a queue of 40 packets.
# Run it as root, on a test machine: it narrows the range of local ports, so that each can have its own queue.
# `tc qdisc del dev INTERFACE ingress` removes the limit.
set -euo pipefail
usage="usage: limit_downloads.sh INTERFACE PORT"
interface=${1:?$usage}
source_port=${2:?$usage}

echo "32768 40959" > /proc/sys/net/ipv4/ip_local_port_range
ip link del downloads 2> /dev/null || true
ip link add downloads up txqueuelen 1000 type ifb
{
    echo "qdisc add dev downloads root handle 1: htb"
    echo "filter add dev downloads parent 1: prio 1 protocol ip handle 2: u32 divisor 256"
    echo "filter add dev downloads parent 1: prio 1 protocol ip u32 match u32 0 0 hashkey mask 0x1fe at 20 link 2:"
    # Linux gives even ports to outgoing connections.
    for ((index = 0; index < 4096; index++)); do
        printf -v class 1:%x $((index + 1))
        printf -v bucket 2:%x: $((index % 256))
        echo "class add dev downloads parent 1: classid $class htb rate 160kbit burst 1600 cburst 1600 quantum 1600"
        echo "qdisc add dev downloads parent $class pfifo limit 40"
        echo "filter add dev downloads parent 1: prio 1 protocol ip handle $bucket$((index / 256 + 1)) u32 ht $bucket" \
            "match ip dport $((index * 2)) 0x1ffe flowid $class"
    done
    echo "qdisc add dev $interface ingress"
    echo "filter add dev $interface ingress protocol ip u32 match ip protocol 6 0xff match ip sport $source_port 0xffff" \
        "action mirred egress redirect dev downloads"
} | tc -batch -
