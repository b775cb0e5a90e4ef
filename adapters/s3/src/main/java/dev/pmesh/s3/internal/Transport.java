package dev.pmesh.s3.internal;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Request;

/**
 * The blocking or the asynchronous client, so that the guard's steps are written once. The blocking
 * one's stages are complete when it returns them. A body or a transformer is of the client's kind.
 */
interface Transport {
  <R> CompletableFuture<R> send(S3Request request, Class<R> response);

  /** Lets no byte of the body pass that the watch has not seen. */
  <R> CompletableFuture<R> upload(S3Request request, Object body, Upload watch, Class<R> response);

  /** Shows the transformer nothing that the download has not let through. */
  CompletableFuture<Object> download(GetObjectRequest request, Object transformer, Download checks);

  @Nullable Long length(Object body);

  /** Whether the body is a file's, which is opened only as it is sent, and can be sent again. */
  boolean isFile(Object body);
}
