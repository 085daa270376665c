// Coroutines for the generated bindings. Compile this file with them, and with kotlinx-coroutines-core.

package ridgesync

import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.NonCancellable
import kotlinx.coroutines.async
import kotlinx.coroutines.coroutineScope
import kotlinx.coroutines.currentCoroutineContext
import kotlinx.coroutines.ensureActive
import kotlinx.coroutines.flow.Flow
import kotlinx.coroutines.flow.FlowCollector
import kotlinx.coroutines.flow.catch
import kotlinx.coroutines.flow.flow
import kotlinx.coroutines.withContext

private const val WAIT_TIMEOUT_MS = 3_600_000uL

// Each waiting flow and each meeting blocks a thread. This view does not count toward the limit of Dispatchers.IO.
private val dispatcher = Dispatchers.IO.limitedParallelism(Int.MAX_VALUE)

/** An element of [SuspendingNode.followQuery]. */
sealed interface QueryEvent {
    /** The first element. */
    data class Initial(
        val result: QueryResult,
    ) : QueryEvent

    /** The difference from the result after the previous element. */
    data class Changed(
        val update: QueryUpdate,
    ) : QueryEvent
}

/**
 * The calls of [Node] with the same names and meanings, safe on the main thread.
 *
 * Cancellation ends a [sync] and a flow at once. Any other call runs to its end, so a cancelled write may have taken
 * effect: give it a `requestId`. The flows are cold, have no buffer, and complete when the node shuts down.
 */
class SuspendingNode(
    val blockingNode: Node,
) {
    companion object {
        /** Starts a node. If the caller is cancelled meanwhile, the node is stopped again. */
        suspend fun start(options: NodeOptions): SuspendingNode {
            val node = callToCompletion { Node(options) }
            try {
                currentCoroutineContext().ensureActive()
            } catch (cancellation: Throwable) {
                callToCompletion { node.close() }
                throw cancellation
            }
            return SuspendingNode(node)
        }
    }

    /** Runs [block] with [blockingNode] on a thread that may block. */
    suspend fun <T> call(block: Node.() -> T): T = withContext(dispatcher) { blockingNode.block() }

    /** Also runs in a cancelled coroutine, so it can be called in `finally`. */
    suspend fun shutdown() = callToCompletion { blockingNode.shutdown() }

    suspend fun getListenAddress() = call { getListenAddress() }

    suspend fun generateItemId() = call { generateItemId() }

    suspend fun getStatus() = call { getStatus() }

    suspend fun createBoard(
        name: String,
        requestId: String? = null,
        accessGroup: String? = null,
    ) = call { createBoard(name, requestId, accessGroup) }

    suspend fun changeAssignment(
        board: BoardId,
        add: List<BoardId> = listOf(),
        remove: List<BoardId> = listOf(),
        requestId: String? = null,
    ) = call { changeAssignment(board, add, remove, requestId) }

    suspend fun followAssignments(
        follow: List<BoardId> = listOf(),
        unfollow: List<BoardId> = listOf(),
        leave: Boolean = false,
    ) = call { followAssignments(follow, unfollow, leave) }

    suspend fun listAssignments(board: BoardId? = null) = call { listAssignments(board) }

    suspend fun listAccessGroups() = call { listAccessGroups() }

    suspend fun updateBoard(
        board: BoardId,
        name: String? = null,
        closed: Boolean? = null,
        requestId: String? = null,
    ) = call { updateBoard(board, name, closed, requestId) }

    suspend fun listBoards() = call { listBoards() }

    suspend fun changeReplicaSet(
        join: List<BoardId> = emptyList(),
        leave: List<BoardId> = emptyList(),
        keepClosed: Boolean? = null,
    ) = call { changeReplicaSet(join, leave, keepClosed) }

    suspend fun commit(
        operations: List<Operation>,
        requestId: String? = null,
        preconditions: List<Precondition> = emptyList(),
        ifMatch: List<String> = emptyList(),
    ) = call { commit(operations, requestId, preconditions, ifMatch) }

    suspend fun resolveRequest(requestId: String) = call { resolveRequest(requestId) }

    suspend fun getTransactionState(id: TransactionId) = call { getTransactionState(id) }

    suspend fun read(boards: List<BoardId>? = null) = call { read(boards) }

    suspend fun findItems(
        board: BoardId,
        query: ItemQuery,
    ) = call { findItems(board, query) }

    suspend fun findRows(query: Query) = call { findRows(query) }

    suspend fun findRowsJson(query: Query) = call { findRowsJson(query) }

    suspend fun locateItem(
        board: BoardId,
        item: String,
        identity: String,
    ) = call { locateItem(board, item, identity) }

    suspend fun listConflicts(board: BoardId) = call { listConflicts(board) }

    suspend fun findConflictCause(
        board: BoardId,
        conflict: Conflict,
    ) = call { findConflictCause(board, conflict) }

    suspend fun acceptConflicts(
        board: BoardId,
        conflicts: List<Conflict>,
        requestId: String? = null,
    ) = call { acceptConflicts(board, conflicts, requestId) }

    suspend fun readItemHistory(
        board: BoardId,
        item: String,
        limit: UInt = 100u,
        before: HistoryCursor? = null,
        exact: Boolean = false,
    ) = call { readItemHistory(board, item, limit, before, exact) }

    suspend fun sendAlert(
        boards: List<BoardId>,
        text: String,
        requestId: String? = null,
    ) = call { sendAlert(boards, text, requestId) }

    suspend fun listAlerts() = call { listAlerts() }

    suspend fun acknowledgeAlert(id: AlertId) = call { acknowledgeAlert(id) }

    suspend fun addAttachment(path: String) = call { addAttachment(path) }

    suspend fun stageAttachment(path: String) = call { stageAttachment(path) }

    suspend fun listAttachmentRequests() = call { listAttachmentRequests() }

    suspend fun cancelAttachmentRequest(id: String) = call { cancelAttachmentRequest(id) }

    suspend fun saveAttachment(
        hash: BlobHash,
        path: String,
    ) = call { saveAttachment(hash, path) }

    suspend fun getAttachmentStatus(hash: BlobHash) = call { getAttachmentStatus(hash) }

    suspend fun removeAttachment(
        hash: BlobHash,
        force: Boolean = false,
    ) = call { removeAttachment(hash, force) }

    suspend fun exportBundle(
        path: String,
        boards: List<BoardId> = emptyList(),
        allBoards: Boolean = false,
        passphrase: String? = null,
        attachments: List<String> = emptyList(),
        skipAttachments: Boolean = false,
    ) = call { exportBundle(path, boards, allBoards, passphrase, attachments, skipAttachments) }

    suspend fun importBundle(
        path: String,
        passphrase: String? = null,
    ) = call { importBundle(path, passphrase) }

    /** Cancellation ends this meeting alone. What has arrived stays saved. */
    suspend fun sync(
        address: String,
        relay: Boolean = true,
        join: List<String> = emptyList(),
        names: Boolean = false,
        metered: Boolean = false,
        keepClosed: Boolean? = null,
    ) = callCancellably { blockingNode.sync(address, relay, join, names, metered, keepClosed, it) }

    suspend fun listSyncs() = call { listSyncs() }

    suspend fun listLinkDays(dayCount: ULong = 7uL) = call { listLinkDays(dayCount) }

    suspend fun listDeviceBoards(device: UInt) = call { listDeviceBoards(device) }

    suspend fun createBackup(outputDirectory: String) = call { createBackup(outputDirectory) }

    suspend fun addPeer(
        address: String,
        relay: Boolean = true,
        metered: Boolean = false,
    ) = call { addPeer(address, relay, metered) }

    suspend fun removePeer(address: String) = call { removePeer(address) }

    suspend fun listPeers() = call { listPeers() }

    suspend fun addSavedPeer(
        address: String,
        relay: Boolean = true,
        metered: Boolean = false,
    ) = call { addSavedPeer(address, relay, metered) }

    suspend fun removeSavedPeer(address: String) = call { removeSavedPeer(address) }

    suspend fun listSavedPeers() = call { listSavedPeers() }

    suspend fun notifyNetworkChanged() = call { notifyNetworkChanged() }

    /** The changes after the cursor [after], by default from the start of the collection. */
    fun subscribe(after: Cursor? = null): Flow<Change> =
        buildFlow {
            callToCompletion { blockingNode.subscribe(after) }.use { emitEvents(it::waitForChange) }
        }

    /** The result of [query], then its updates. A slow collector gets one update for all that it has missed. */
    fun followQuery(query: Query): Flow<QueryEvent> =
        buildFlow {
            val (result, updates) = callToCompletion { blockingNode.followQuery(query) }
            updates.use {
                emit(QueryEvent.Initial(result))
                emitEvents { timeoutMs, cancellation -> updates.waitForUpdate(timeoutMs, cancellation)?.let(QueryEvent::Changed) }
            }
        }

    /** Each alert of [listAlerts], then each that arrives or changes. */
    fun subscribeToAlerts(): Flow<AlertInfo> =
        buildFlow {
            callToCompletion { blockingNode.subscribeToAlerts() }.use { emitEvents(it::waitForAlert) }
        }
}

/** Returns the result also to a cancelled caller, which a single `withContext` does not, so that the caller can release it. */
private suspend fun <T> callToCompletion(block: () -> T): T = withContext(NonCancellable) { withContext(dispatcher) { block() } }

/** Passes the caller's cancellation on to [block], and waits for it to return. */
private suspend fun <T> callCancellably(block: (Cancellation) -> T): T =
    Cancellation().use { cancellation ->
        coroutineScope {
            // As a failure of the child, the error `cancelled` would replace the caller's CancellationException.
            val result = async(dispatcher) { runCatching { block(cancellation) } }
            try {
                result.await().getOrThrow()
            } finally {
                cancellation.cancel()
            }
        }
    }

private suspend fun <T : Any> FlowCollector<T>.emitEvents(waitForEvent: (ULong, Cancellation) -> T?) {
    while (true) callCancellably { waitForEvent(WAIT_TIMEOUT_MS, it) }?.let { emit(it) }
}

private fun <T> buildFlow(block: suspend FlowCollector<T>.() -> Unit): Flow<T> =
    flow(block).catch { if (it !is RidgesyncException.Failed || it.code != "shutting_down") throw it }
