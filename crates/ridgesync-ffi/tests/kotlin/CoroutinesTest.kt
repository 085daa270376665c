// Drives SuspendingNode from a single thread, which any blocking call would stall.

import kotlinx.coroutines.CompletableDeferred
import kotlinx.coroutines.CoroutineScope
import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.async
import kotlinx.coroutines.cancel
import kotlinx.coroutines.cancelAndJoin
import kotlinx.coroutines.channels.Channel
import kotlinx.coroutines.coroutineScope
import kotlinx.coroutines.delay
import kotlinx.coroutines.flow.collect
import kotlinx.coroutines.flow.first
import kotlinx.coroutines.flow.onEach
import kotlinx.coroutines.flow.produceIn
import kotlinx.coroutines.flow.take
import kotlinx.coroutines.flow.toList
import kotlinx.coroutines.launch
import kotlinx.coroutines.runBlocking
import kotlinx.coroutines.withContext
import kotlinx.coroutines.withTimeout
import ridgesync.LogLevel
import ridgesync.LogRecord
import ridgesync.Logger
import ridgesync.NodeOptions
import ridgesync.Operation
import ridgesync.Query
import ridgesync.QueryEvent
import ridgesync.RidgesyncException
import ridgesync.SuspendingNode
import ridgesync.enrollDevice
import ridgesync.setLogger
import java.io.DataInputStream
import java.net.InetAddress
import java.net.ServerSocket
import java.net.Socket
import kotlin.concurrent.thread
import kotlin.test.assertEquals
import kotlin.test.assertFailsWith
import kotlin.test.assertIs
import kotlin.test.assertNotNull
import kotlin.test.assertTrue

// It only keeps a failing test from hanging.
private const val TEST_TIMEOUT_MS = 300_000L

// More than Dispatchers.IO has threads.
private val FLOW_COUNT = maxOf(64, Runtime.getRuntime().availableProcessors()) + 6

private suspend fun waitUntil(condition: suspend () -> Boolean) {
    while (!condition()) delay(10)
}

/** Forwards only the dialer's first TLS record, so that the dialer has a session which its peer never answers. */
private suspend fun stallNextSession(
    proxy: ServerSocket,
    peerAddress: String,
): List<Socket> =
    withContext(Dispatchers.IO) {
        val (dialer, peer) = proxy.accept() to Socket(proxy.inetAddress, peerAddress.substringAfter(':').toInt())
        val input = DataInputStream(dialer.getInputStream())
        val header = ByteArray(5).also(input::readFully)
        val body = ByteArray(header[3].toUByte().toInt() * 256 + header[4].toUByte().toInt()).also(input::readFully)
        peer.getOutputStream().write(header + body)
        thread(isDaemon = true) { runCatching { peer.getInputStream().transferTo(dialer.getOutputStream()) } }
        listOf(dialer, peer)
    }

private suspend fun CoroutineScope.checkCancellationEndsOneMeeting(
    node: SuspendingNode,
    peerAddress: String,
) = ServerSocket(0, 2, InetAddress.getByName("127.0.0.1")).use { proxy ->
    val meetings = List(2) { launch { node.sync("127.0.0.1:${proxy.localPort}") } }
    val sockets = meetings.flatMap { stallNextSession(proxy, peerAddress) }
    waitUntil { node.listSyncs().size == 2 }
    meetings[0].cancelAndJoin()
    waitUntil { node.listSyncs().size == 1 }
    assertTrue(meetings[1].isActive)
    meetings[1].cancelAndJoin()
    waitUntil { node.listSyncs().isEmpty() }
    sockets.forEach(Socket::close)
    assertTrue(node.sync(peerAddress).complete)
    assertEquals("invalid_request", assertFailsWith<RidgesyncException.Failed> { node.sync("no port") }.code)
}

private suspend fun CoroutineScope.checkFlows(node: SuspendingNode) {
    val (north, south) = listOf(node.createBoard("North"), node.createBoard("South"))
    val cursor = node.read().cursor
    val rows = node.followQuery(Query(includeTags = true)).produceIn(this)
    assertEquals(emptyList(), assertIs<QueryEvent.Initial>(rows.receive()).result.rows)
    val creation = node.commit(listOf(Operation.Create(north, "line", emptyMap(), emptyMap())))
    val row = assertIs<QueryEvent.Changed>(rows.receive()).update.added.single()
    val tags = assertNotNull(row.tags)
    val move = node.commit(listOf(Operation.Move(north, "line", south)), ifMatch = listOf(tags.version))
    val changed = assertIs<QueryEvent.Changed>(rows.receive()).update.changed.single()
    assertEquals(south to south, changed.row.board to node.locateItem(north, "line", tags.identity).board)
    rows.cancel()

    val changes = node.subscribe(cursor).take(2).toList()
    assertEquals(listOf(creation, move), changes.flatMap { it.transactions })
    assertEquals("invalid_request", assertFailsWith<RidgesyncException.Failed> { node.subscribe("not a cursor").first() }.code)
    val alert = async { node.subscribeToAlerts().first() }
    assertEquals(node.sendAlert(listOf(north), "Evacuate"), alert.await().id)
}

private suspend fun CoroutineScope.checkWaitingFlowsCompleteAtShutdown(node: SuspendingNode) {
    val started = Channel<Unit>(Channel.UNLIMITED)
    val flows = List(FLOW_COUNT) { node.followQuery(Query()) } + node.subscribeToAlerts()
    val collectors = flows.map { flow -> launch { flow.onEach { started.send(Unit) }.collect() } }
    repeat(flows.size) { started.receive() }
    val changes = async { node.subscribe().toList() }
    withContext(Dispatchers.IO) { node.shutdown() }
    collectors.forEach { it.join() }
    assertEquals(emptyList(), changes.await())
}

private suspend fun checkThrowingLogger(node: SuspendingNode) {
    val secondRecord = CompletableDeferred<LogRecord>()
    val logger =
        object : Logger {
            var hasFailed = false

            override fun log(record: LogRecord) {
                if ("the network has changed" !in record.message) return
                if (hasFailed) secondRecord.complete(record)
                hasFailed = true
                node.blockingNode.createBoard("From the logger")
                throw AssertionError("the logger has failed")
            }
        }
    setLogger(logger, LogLevel.INFO)
    repeat(2) { node.notifyNetworkChanged() }
    assertEquals(LogLevel.INFO, secondRecord.await().level)
    assertTrue(node.listBoards().any { it.name == "From the logger" })
    setLogger(null, LogLevel.INFO)
}

fun checkCoroutines(directory: String) =
    runBlocking {
        withTimeout(TEST_TIMEOUT_MS) {
            val options =
                listOf("engine", "medic").map { name ->
                    enrollDevice("$directory/fleet", "$directory/$name", name)
                    NodeOptions("$directory/$name", listenAddress = "127.0.0.1:0", isDiscoveryEnabled = false)
                }
            // A cancelled start must unlock the data directory.
            launch {
                cancel()
                SuspendingNode.start(options[0])
            }.join()
            val (node, peer) = options.map { SuspendingNode.start(it) }
            coroutineScope { checkCancellationEndsOneMeeting(node, peer.getListenAddress()) }
            coroutineScope { checkFlows(node) }
            checkThrowingLogger(peer)
            coroutineScope { checkWaitingFlowsCompleteAtShutdown(node) }
            peer.shutdown()
        }
    }
