package dev.pmesh.examples.keyed;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.s3.GuardedS3;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** Keeps members' photos in a bucket. Only the constructor knows of labels. */
public final class Photos implements AutoCloseable {
  private static final String BUCKET = "photos";

  private final S3Client s3;

  public Photos(Enforcer enforcer, S3ClientBuilder settings) {
    s3 = GuardedS3.client(enforcer, settings);
  }

  public void createBucket() {
    s3.createBucket(it -> it.bucket(BUCKET));
  }

  public void save(long member, String name, byte[] photo) {
    s3.putObject(it -> it.bucket(BUCKET).key(member + "/" + name), RequestBody.fromBytes(photo));
  }

  public byte[] load(long member, String name) {
    return s3.getObjectAsBytes(it -> it.bucket(BUCKET).key(member + "/" + name)).asByteArray();
  }

  @Override
  public void close() {
    s3.close();
  }
}
