package dev.pmesh.s3.internal;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.reflect.AbstractInvocationHandler;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.enforcer.adapter.ListedStores;
import dev.pmesh.policy.Qualifier;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.async.AsyncRequestBody;
import software.amazon.awssdk.core.async.AsyncResponseTransformer;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.core.sync.ResponseTransformer;
import software.amazon.awssdk.services.s3.S3AsyncClient;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Request;
import software.amazon.awssdk.services.s3.waiters.S3Waiter;

/**
 * Stands for a client. Its interface's shorthands and paginators run as they are, and end in one
 * method for each operation, which comes here. So an operation that the SDK adds is refused.
 */
public final class Guard extends AbstractInvocationHandler {
  /** What the policy writes before a bucket's name. */
  public static final Qualifier BUCKETS = Qualifier.database("s3");

  private static final Set<String> WITHOUT_REQUESTS =
      Set.of("close", "serviceName", "utilities", "serviceClientConfiguration");
  private static final Set<String> WITH_STREAMS = Set.of("getObject", "putObject", "uploadPart");
  private static final Set<Class<?>> STREAMS =
      Set.of(
          RequestBody.class,
          AsyncRequestBody.class,
          ResponseTransformer.class,
          AsyncResponseTransformer.class);

  private final Boundary boundary;
  private final ListedStores buckets;
  private final Object client;

  /** Takes an {@link S3Client} or an {@link S3AsyncClient}. */
  public Guard(Boundary boundary, Object client) {
    this.boundary = boundary;
    this.buckets = new ListedStores(boundary, BUCKETS);
    this.client = client;
  }

  @Override
  protected @Nullable Object handleInvocation(
      Object proxy, Method method, @Nullable Object[] arguments) throws Throwable {
    if (WITHOUT_REQUESTS.contains(method.getName())) {
      return Operations.invoke(method, client, arguments);
    } else if (method.getName().equals("waiter") && proxy instanceof S3Client guarded) {
      return S3Waiter.builder().client(guarded).build();
    } else if (!isOperation(method)) {
      return InvocationHandler.invokeDefault(proxy, method, arguments);
    }
    S3Request request = (S3Request) requireNonNull(arguments[0], "the request is null");
    Object stream = arguments.length > 1 ? arguments[1] : null;
    if (client instanceof S3AsyncClient asynchronous) {
      return later(new Asynchronous(asynchronous), request, stream);
    }
    try {
      return run(new Blocking((S3Client) client), boundary.zone(), request, stream).join();
    } catch (CompletionException e) {
      throw Stages.cause(e);
    }
  }

  private static boolean isOperation(Method method) {
    Class<?>[] types = method.getParameterTypes();
    return types.length > 0
        && S3Request.class.isAssignableFrom(types[0])
        && method.getName().equals(Operations.name(types[0]))
        && (types.length == 1
            ? !WITH_STREAMS.contains(method.getName())
            : STREAMS.contains(types[1]));
  }

  private CompletableFuture<?> later(
      Asynchronous transport, S3Request request, @Nullable Object stream) {
    Zone zone;
    try {
      zone = boundary.zone();
    } catch (RefusedException noZone) {
      return failedFuture(noZone);
    }
    CompletableFuture<@Nullable Object> shown = new CompletableFuture<>();
    CompletableFuture<?> unused =
        run(transport, zone, request, stream)
            .whenComplete(
                (result, failure) -> {
                  // The future, and whatever runs on it, gets the zone's label.
                  try (Scope scope = zone.bind()) {
                    if (failure == null) {
                      shown.complete(result);
                    } else {
                      shown.completeExceptionally(Stages.cause(failure));
                    }
                  }
                });
    unused = shown.whenComplete((result, failure) -> cancelIf(shown, transport));
    return shown;
  }

  private static void cancelIf(CompletableFuture<?> shown, Asynchronous transport) {
    if (shown.isCancelled()) {
      transport.cancel();
    }
  }

  private CompletableFuture<?> run(
      Transport transport, Zone zone, S3Request request, @Nullable Object stream) {
    return Stages.attempt(
        () ->
            new Call(zone, buckets, transport).run(request, stream).thenApply(Object.class::cast));
  }
}
