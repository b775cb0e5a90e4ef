package dev.pmesh.trino;

import dev.pmesh.stock.SeaweedServer;
import java.util.Map;
import java.util.stream.Collectors;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache.ApacheHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Object;

/** The bucket {@code lake}, as its operator reaches it. */
final class Bucket {
  private Bucket() {}

  static S3Client client(SeaweedServer server) {
    return S3Client.builder()
        .endpointOverride(server.endpoint())
        .forcePathStyle(true)
        .region(Region.of("local"))
        .httpClientBuilder(ApacheHttpClient.builder())
        .credentialsProvider(
            StaticCredentialsProvider.create(
                AwsBasicCredentials.create(SeaweedServer.ACCESS_KEY, SeaweedServer.SECRET_KEY)))
        .build();
  }

  static Map<String, byte[]> read(S3Client client, String prefix) {
    return client
        .listObjectsV2Paginator(list -> list.bucket("lake").prefix(prefix))
        .contents()
        .stream()
        .collect(
            Collectors.toMap(
                S3Object::key,
                object ->
                    client
                        .getObjectAsBytes(get -> get.bucket("lake").key(object.key()))
                        .asByteArray()));
  }

  static void write(S3Client client, Map<String, byte[]> objects) {
    objects.forEach(
        (key, bytes) ->
            client.putObject(put -> put.bucket("lake").key(key), RequestBody.fromBytes(bytes)));
  }
}
