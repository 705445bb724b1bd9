variable "endpoint" { type = string }
variable "bucket" { type = string }

provider "aws" {
  s3_use_path_style           = true
  skip_credentials_validation = true
  skip_requesting_account_id  = true
  skip_metadata_api_check     = true
  endpoints {
    s3        = var.endpoint
    s3control = var.endpoint
  }
}

resource "aws_s3_bucket" "photos" {
  bucket = var.bucket
  tags   = { team = "video" }
}

resource "aws_s3_bucket_versioning" "photos" {
  bucket = aws_s3_bucket.photos.id
  versioning_configuration { status = "Enabled" }
}

resource "aws_s3_bucket_cors_configuration" "photos" {
  bucket = aws_s3_bucket.photos.id
  cors_rule {
    allowed_methods = ["GET", "PUT"]
    allowed_origins = ["https://app.example"]
  }
}

resource "aws_s3_bucket_lifecycle_configuration" "photos" {
  bucket = aws_s3_bucket.photos.id
  rule {
    id     = "whole-bucket"
    status = "Enabled"
    filter {}
    noncurrent_version_expiration { noncurrent_days = 30 }
    abort_incomplete_multipart_upload { days_after_initiation = 2 }
  }
  rule {
    id     = "prefix"
    status = "Enabled"
    filter { prefix = "trash/" }
    expiration { days = 7 }
  }
  rule {
    id     = "tags"
    status = "Disabled"
    filter {
      and { tags = { kind = "preview", size = "small" } }
    }
    expiration { date = "2100-01-01T00:00:00Z" }
  }
  rule {
    id     = "markers"
    status = "Enabled"
    filter {
      and {
        prefix = "a/"
      }
    }
    expiration { expired_object_delete_marker = true }
  }
}

resource "aws_s3_object" "index" {
  bucket       = aws_s3_bucket.photos.id
  key          = "index.html"
  content      = "<p>Photos</p>"
  content_type = "text/html"
  tags         = { kind = "page" }
}
