"""Expected: a partitioned tablet gets a holder's edit through a relay (B2, R17).
0.6.0: it does not if the relay also meets a stale mate with a later snapshot.
"""

import contextlib
import os
import random

import support.fleet as F
from support.case import BINARY, IS_CONTROL, check_condition
from support.clocks import DAY_S, set_persistent_clocks
from support.fleet import Fleet, Proxy
from support.operations import build_add, build_create, build_large_task, build_supply

r = random.Random(5)
MIX = os.environ.get("MIX")
FAULT = os.environ.get("FAULT")
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
depot = fleet.add_node("depot")
B = [depot.create_board(n) for n in "ABCD"]
L = dict(zip(B, "ABCD", strict=False))
for b in B:
    depot.commit_operations(
        build_supply(b, count=0), *(build_large_task(b, f"i{i}", 1000) for i in range(25 if FAULT else 1))
    )
depot.sync_with(archive)
T = {}
seen = {}
sets = {depot: B}
binary = {}


def check_node(n):
    v = n.read_snapshot()["boards"]
    v = {b: x["items"] for b, x in v.items()}
    m = {b: {i for i in x if i[0] == "x"} for b, x in v.items()}
    shown = set().union(*m.values())
    past = shown.union(seen.get(n, ()), *(T[t][1] for t in shown))
    for b in m:
        lack = [t for t in past if b in T[t][0] and t not in m[b]]
        check_condition(not lack, f"SAFETY {n.name} lacks {lack} on {L[b]}; shows { {L[k]: x for k, x in m.items()} }")
        if m[b]:
            check_condition(
                v[b]["hose"]["counters"]["count"] == len(m[b]), f"SAFETY count {n.name} {v[b]['hose']} {m[b]}"
            )
    seen[n] = past
    return m


def write(n, k=None):
    q = random.Random(r.random())
    m = check_node(n)
    if not m:
        return
    bs = q.sample(sorted(m, key=L.get), k or q.randint(1, len(m)))
    t = f"x{len(T)}"
    n.commit_operations(*(o for b in bs for o in (build_create(b, t), build_add(b, "hose", 1))))
    T[t] = (bs, set(seen[n]))
    seen[n].add(t)


def add(name, bs, **k):
    F.BINARY = os.environ["REGRESSION_0_4_BINARY"] if r.random() < 0.3 and MIX else BINARY
    n = fleet.add_node(name)
    binary[n] = F.BINARY
    sets[n] = list(bs)
    n.change_replica_set(join=bs)
    n.sync_with(archive, **k)
    print(name, [L[b] for b in bs], F.BINARY[-7:])
    return n


N = [add(f"t{i}", r.sample(B, r.randint(1, 3))) for i in range(4)]
for i in range(3):
    write(depot, 4)
    write(depot)
    depot.sync_with(archive)
    N.append(add(f"h{i}", r.sample(B, r.randint(3, 4) if i == 0 else r.randint(1, 2)), metered=True))
for n in N:
    write(n)
order = N[:]
r.shuffle(order)
E = [(order[i], r.choice(order[:i])) for i in range(1, 7)] + [tuple(r.sample(N, 2)) for _ in range(r.randint(0, 2))]


def meet(a, b, faults):
    x, cut = r.random(), r.randint(4000, 50000)
    if IS_CONTROL and {a, b} & set(N[5:]):
        return 0
    if faults and x < 0.4:
        with contextlib.closing(Proxy(b, cut_after_bytes=cut)) as p:
            rep = a.sync_with(p)
    else:
        rep = a.sync_with(b, live=bool(faults and x > 0.9))
        if not rep["complete"]:
            print("INCOMPLETE", a.name, b.name, rep)
    check_node(a)
    check_node(b)
    if faults and x < 0.08:
        a.kill()
        F.BINARY = binary[a]
        a.start()
        check_node(a)
    return rep["bytes_received"] + rep["bytes_sent"]


set_persistent_clocks(fleet, 5 * DAY_S)
for _ in range(3):
    a, b = r.choice(N[:4]), r.choice(N[5:])
    meet(a, b, 0)
    meet(a, b, 0)
for d in range(24):
    set_persistent_clocks(fleet, (6 + d) * DAY_S)
    if d < (12 if FAULT else 4):
        write(r.choice(N))
        if r.random() < 0.3:
            n, b = r.choice(N), r.choice(B)
            n.change_replica_set(join=[b])
            sets[n].append(b)
    traffic = [meet(a, b, FAULT) for a, b in E]
check_condition(check_node(N[1]) == check_node(N[4]), "t1 lacks transactions of h0 after 24 daily round trips")
