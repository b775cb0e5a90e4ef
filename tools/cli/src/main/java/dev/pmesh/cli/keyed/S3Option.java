package dev.pmesh.cli.keyed;

import com.google.common.base.Preconditions;
import dev.pmesh.enforcer.adapter.Sweep;
import dev.pmesh.policy.Policy;
import dev.pmesh.s3.S3Admin;
import java.net.URI;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProviderChain;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.SystemPropertyCredentialsProvider;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3Configuration;
import software.amazon.awssdk.services.s3.presigner.S3Presigner;

/**
 * The value of {@code --s3}. It asks no metadata service for credentials or a region.
 *
 * @param bucket null for each of the policy's that no other value names
 */
record S3Option(@Nullable String bucket, URI endpoint) implements KeyedStores.Server {
  private static final Pattern FORM = Pattern.compile("(?:([\\w.-]+)=)?(https?://[^@\\s]+)");

  static final class Converter implements ITypeConverter<S3Option> {
    @Override
    public S3Option convert(String text) {
      Matcher parts = FORM.matcher(text);
      try {
        Preconditions.checkArgument(parts.matches());
        return new S3Option(parts.group(1), URI.create(parts.group(2)));
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException("write it as https://HOST or BUCKET=https://HOST");
      }
    }
  }

  @Override
  public String describe() {
    return "The bucket " + bucket + " at " + endpoint;
  }

  @Override
  public Map<String, Sweep.Tally> erase(Policy policy) {
    try (S3Client s3 = connect()) {
      String name = listed(policy);
      return Map.of(S3Admin.store(name), new S3Admin(policy, s3).erase(name));
    }
  }

  @Override
  public KeyedStores.Examination examine(Policy policy) {
    try (S3Client s3 = connect();
        S3Presigner presigner =
            S3Presigner.builder()
                .endpointOverride(endpoint)
                .serviceConfiguration(
                    S3Configuration.builder().pathStyleAccessEnabled(true).build())
                .region(region())
                .credentialsProvider(credentials())
                .build()) {
      S3Admin admin = new S3Admin(policy, s3);
      String name = listed(policy);
      return new KeyedStores.Examination(
          describe(), admin.problems(name, presigner), admin.conditions(name));
    }
  }

  private String listed(Policy policy) {
    if (bucket == null || !S3Admin.buckets(policy).contains(bucket)) {
      throw new IllegalArgumentException("the policy lists only " + S3Admin.buckets(policy));
    }
    return bucket;
  }

  private S3Client connect() {
    return S3Client.builder()
        .endpointOverride(endpoint)
        .forcePathStyle(true)
        .region(region())
        .credentialsProvider(credentials())
        .httpClientBuilder(Apache5HttpClient.builder())
        .build();
  }

  private static Region region() {
    return Optional.ofNullable(System.getenv("AWS_REGION"))
        .map(Region::of)
        .orElse(Region.US_EAST_1);
  }

  private static AwsCredentialsProvider credentials() {
    return AwsCredentialsProviderChain.of(
        SystemPropertyCredentialsProvider.create(),
        EnvironmentVariableCredentialsProvider.create(),
        ProfileCredentialsProvider.create());
  }
}
