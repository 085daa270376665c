// Drives two nodes on loopback through the generated Kotlin bindings.

import ridgesync.BoardStatus
import ridgesync.Condition
import ridgesync.Node
import ridgesync.NodeOptions
import ridgesync.Operation
import ridgesync.Query
import ridgesync.RidgesyncException
import ridgesync.Value
import ridgesync.enrollDevice
import ridgesync.initFleet
import kotlin.io.path.createTempDirectory
import kotlin.test.assertEquals
import kotlin.test.assertFailsWith
import kotlin.test.assertNotNull
import kotlin.test.assertTrue

private const val CHANGE_TIMEOUT_MS = 60_000uL

private fun startNode(
    directory: String,
    name: String,
): Node {
    enrollDevice("$directory/fleet", "$directory/$name", name)
    return Node(NodeOptions("$directory/$name", listenAddress = "127.0.0.1:0", isDiscoveryEnabled = false))
}

private fun checkMoveAndDraw(
    dispatcher: Node,
    crew: Node,
) {
    val (tasks, done, supplies) = listOf("Tasks", "Done", "Supplies").map(dispatcher::createBoard)
    val fields = mapOf("title" to Value.Text("Cut line 🔥"), "priority" to Value.Int(Long.MIN_VALUE))
    dispatcher.commit(
        listOf(
            Operation.Create(tasks, "line", fields, emptyMap()),
            Operation.Create(supplies, "hose", emptyMap(), mapOf("count" to 10L)),
        ),
    )
    crew.changeReplicaSet(join = listOf(done, supplies))
    assertTrue(crew.sync(dispatcher.getListenAddress()).complete)
    assertEquals(BoardStatus.ACTIVE, crew.listBoards().single { it.name == "Done" }.state)

    crew.subscribe(crew.read().cursor).use { subscription ->
        val transaction = dispatcher.commit(listOf(Operation.Move(tasks, "line", done), Operation.Add(supplies, "hose", "count", -3)))
        crew.addPeer(dispatcher.getListenAddress())
        assertEquals(listOf(transaction), assertNotNull(subscription.waitForChange(CHANGE_TIMEOUT_MS)).transactions)
    }
    val boards = crew.read().boards
    assertEquals(fields, boards[done]?.get("line")?.fields)
    assertEquals(mapOf("count" to 7L), boards[supplies]?.get("hose")?.counters)

    assertEquals("board_not_replicated", assertFailsWith<RidgesyncException.Failed> { crew.read(listOf(tasks)) }.code)
    assertEquals("invalid_request", assertFailsWith<RidgesyncException.Failed> { crew.read(listOf("not a board id")) }.code)
}

private fun checkLiveQuery(node: Node) {
    val (north, south) = listOf("North", "South").map(node::createBoard)
    node.commit(listOf(Operation.Create(north, "scout", mapOf("crew" to Value.Int(12)), emptyMap())))
    val query = Query(listOf(Condition.Eq("crew", Value.Int(12)), Condition.In("status", listOf(null, Value.Text("open")))))
    node.followQuery(query).updates.use { updates ->
        val row = node.findRows(query).rows.single()
        node.commit(listOf(Operation.Move(north, "scout", south)))
        val changed = assertNotNull(updates.waitForUpdate(CHANGE_TIMEOUT_MS)).changed.single()
        assertEquals(row to row.copy(board = south), changed.previous to changed.row)
    }
}

private fun checkAlert(node: Node) {
    node.subscribeToAlerts().use { alerts ->
        val id = node.sendAlert(listOf(node.createBoard("Ridge")), "Evacuate")
        assertEquals("Evacuate", assertNotNull(alerts.waitForAlert(CHANGE_TIMEOUT_MS)).text)
        node.acknowledgeAlert(id)
        assertEquals(listOf("dispatcher"), node.listAlerts().single().acknowledgedBy)
    }
}

fun main() {
    val directory = createTempDirectory("ridgesync").toFile()
    try {
        initFleet("$directory/fleet")
        startNode(directory.path, "dispatcher").use { dispatcher ->
            checkLiveQuery(dispatcher)
            checkAlert(dispatcher)
            startNode(directory.path, "crew").use { crew -> checkMoveAndDraw(dispatcher, crew) }
        }
        checkCoroutines(directory.path)
    } finally {
        directory.deleteRecursively()
    }
    println("Kotlin bindings: OK")
}
